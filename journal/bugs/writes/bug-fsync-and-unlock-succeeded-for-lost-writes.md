# An fsync or an unlock succeeded for writes that were lost

## Found by

Independent tests of the mount and of the recorded histories. The loss of mapped stores was a known edge.

## How it showed

A fence or an outage dropped a file's unpublished writes. An `fsync` through a read-only descriptor then returned success, and so did the
unlock of the lock under which they were written. Stores to a mapping that were dropped after the last `close` were reported to nobody.

## Cause

The failure lived in the draft, and a draft that fails is taken off its file. Only the descriptors that shared the draft could find it.
To everything else the file looked clean.

## Fix

`client/losses.go` numbers each loss and keeps it by inode, as Linux keeps a failed write-back. Each descriptor and each lock's owner
hears once of any loss since it began. A loss that nobody has heard of outlives the file's last close, and fails the next `fsync` through a descriptor
that has not written. One that has written started from what was published, so a task's rerun is not failed for its predecessor.

`munmap` and `exit` have no way to return an error, so a program that does not call `msync` still learns nothing itself.

## Test

`internal/client/losses_test.go`. The cases `fsync-tells-of-lost-writes` and `unlock-reports-lost-writes`.

## Cost

None.
