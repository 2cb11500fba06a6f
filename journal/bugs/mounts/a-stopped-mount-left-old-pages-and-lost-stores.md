# A mount that was told to stop left old pages, and lost stores

**Found by** a reviewer, a model, by reading. A tester, a model, then showed the first half.

**How it showed.** After SIGTERM, a map and `sendfile` gave a file's old bytes for good. And a program that kept storing to its map lost the last stores, while the mount exited with 0.

**Cause.** The mount unmounted with `MNT_FORCE`, which ends the connection, and Linux 7.3 then takes no notice from the guard. The next mount cleared a dead one in the same way, while its guard might still be at work.
It took the stores of maps once, for 5 s at most, and went on loading pages afterwards.

**Fix.** Every end but a kill goes through `end` in `internal/mount/ending.go`. It refuses loads, takes the stores, closes the device and waits for the guard. The unmount comes after that, without force, and the epoch is given back last.
If the stores cannot be taken within the patience, the exit status is 1. If the guard does not finish, the epoch is left to expire. A guard that dies during its last work is started again.

`umount -f -l` was taken for a plain unmount, so the mount did not wait for the attributes that it had lent. Only the kernel's `DESTROY` now counts as one.
A write through the page cache, or a new `O_RDWR` open, could still leave a page to store to after the last stores had been taken. Both now give `ENOTCONN` once the end has begun (`6b7a6926`).

**Tests.** `TestEachEndOfAMountLeavesNoOldMapNoBarePlaceAndTheSameHold`, `TestStoppingAMountKeepsEveryStoreThatDidNotFault`, and the case `terminated-mount-maps-no-old-input`.

**Cost.** A stop can take as long as `--patience` in an outage, if maps have dirty pages.
