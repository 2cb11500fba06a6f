# A missing device became a directory in memory

## Found by

An independent test of the servers' disks.

## How it showed

Block servers started before their `--data /dev/...` existed. They confirmed synced files, which were gone after the next boot.

## Cause

Any path that did not exist was made as a directory, also under `/dev`.

## Fix

Both kinds of server refuse a path that does not exist and would be made in `/dev`, also through a symbolic link.

## Test

`TestAServerMakesNoDirectoryInPlaceOfAMissingDevice` in `cmd/paddock`, and the case `missing-device-is-refused`.

## Cost

None.
