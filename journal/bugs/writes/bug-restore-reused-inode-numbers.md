# After a restore, an old descriptor wrote into another node's new file

## Found by

An independent test of the operator's tools.

## How it showed

Every server was put back to one cold copy while a mount kept a newer file open. Its `write` and `fsync` succeeded, in a file that was made after the restore
(`old-descriptor-spares-new-files`).

## Cause

The counter of inode numbers went back, and nothing can tell a store that it has been restored whole.

## Fix

A partition's inode numbers never fall behind the clock, at 65,536 a second since the year 2000. A salvage skips 2^32 more.
This rests on the servers' clocks not having gone back with their disks, and on the counter not being ahead of them, as it is for 18 hours after a salvage.

## Test

`TestAnOldDescriptorReachesNoNewFileAfterEveryServerIsRestored` in `internal/sim`.

## Cost

Inode numbers in partition 0 no longer fit in 32 bits, as those of the other partitions never did. The checker's plan has two more fields, which an older release ignores.
