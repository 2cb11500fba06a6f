# A new mount fenced one that was still publishing, before Linux 6.18

## Found by

A run of the cases under Linux 6.1.

## How it showed

A program stored to a map and ended. `umount` succeeded, the filesystem was mounted again, and the stores were lost.

## Cause

Only a `fuseblk` mount can make `umount` wait. Any other publishes what is left after `umount` has returned, and the new mount, which has the same name, fenced it first.

## Fix

Such a mount's process holds an abstract socket that is named after its mount point. A new mount waits up to 10 s for that to close before it joins (`mount/predecessor.go`).
A mount in another network namespace does not see it, and turning the machine off still does not wait.

## Test

`TestANewMountWaitsForTheLastOnesProcess`, and `cases/maps/unmount-publishes-mapped-stores` under Linux 6.1.

## Cost

There, mounting again after `umount -l` takes 10 s more while the old mount is in use.
