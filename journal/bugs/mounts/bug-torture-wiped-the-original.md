# The torture of a copy emptied the disks of the original

## Found by

An independent test of the operator's tools.

## How it showed

`cp -a farm copy; paddock torture --dir copy` started the original's servers and emptied their directories (`torture-spares-the-original`).
Likewise `paddock up` on an administrator's directory started empty doubles of servers that run elsewhere.

## Cause

The torture used the absolute paths in the copied description. `up` never asked whose the addresses were.

## Fix

The torture refuses nodes whose files, with links followed, are outside its directory. `up` refuses a server whose address is not this machine's.

## Test

`TestTheTortureOfACopyLeavesTheOriginalAlone` and `TestUpStartsNoDoublesOfServersOnOtherMachines` in `cmd/paddock`.

## Cost

None.
