# A lock left the kernel an old size

**Found by** reading the code, and by an independent test of the mount.

**How it showed.** Another node shortened a file under a lock. The next holder's `FIONREAD` gave the old length, in 12 of 24 tries, and its offset after an append was counted from the old end. `read`, `sendfile`, maps and seeks all found the new end.

**Cause.** Taking a lock raised the kernel's size, but lowered it only if there were pages to drop. The other calls ask the mount, or load a page, which lowers it.

**Fix.** A lock lowers it too, if the kernel may hold a greater one (`mount/locks.go`).

**Test.** `TestALockLowersTheSizeThatTheKernelHolds`, `cases/locks/lock-shows-a-truncation` and `cases/locks/append-tells-its-place-under-a-lock`.

**Cost.** The first lock after a file has shrunk waits for one look at the kernel's size, and for half a second at most.
