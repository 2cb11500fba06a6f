# A copy was published in steps

## Found by

An independent test of the mount.

## How it showed

Another node saw part of one `sendfile` or `copy_file_range`, if a process on the copier's node synced, changed or wrote the file meanwhile, or the file was open with `O_SYNC`.

## Cause

These calls take the file's lock for each step of 64 KiB, and not for the whole. The mount took another request under that lock for the end of the call.

## Fix

Such a request cannot wait for the copy, which needs the lock. So it does end the call: the next step is refused, and the copy returns a short count of exactly what was published. A signal does the same to it on any filesystem.

## Test

`TestACopyThatAnotherCallHasEndedTakesNoMoreParts`, and `cases/writes/whole-copy-beside-other-calls`.

## Cost

A program that ignores a short count from these calls now meets one more often, and always with `O_SYNC`. A mount that cannot see the caller still publishes a copy in steps.
