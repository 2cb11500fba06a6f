# A fast clock hid a restore from a running mount

**Found by** an independent test of restores.

**How it showed.** Each metadata server is started once with its clock an hour fast, and then with the right one. Every server is later put back to a snapshot while a mount runs on.
The mount does not notice, and writes under a lock that the servers have forgotten (`running-mount-notices-old-disks-after-a-fast-clock`).

**Cause.** Inferred from the code. While marks are ahead of the clock, a start raises one by exactly `startLeap`. So the lost history's start and the restored one take the same mark, and what the mount saw lies above the gap, not in it.

**Fix.** Each boot has [a random ID](../../decisions/founding-and-restoring.md), so no clock tells histories apart any more.

**Test.** The case that is named above.
