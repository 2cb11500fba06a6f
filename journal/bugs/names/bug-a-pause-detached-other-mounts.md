# A pause detached what was mounted on the filesystem

**Found by** an independent test of the mount.

**How it showed.** After a mount was stopped for a second, a read-only bind mount on one of its directories was gone, and the file behind it was overwritten (`cases/names/pause-keeps-submounts`).

**Cause.** The busiest directories' names were lent to the kernel with a timeout. If such a reply was late, the mount took it back by making every name invalid,
and the kernel detaches whatever is mounted beneath an invalid name.

**Fix.** No name is lent. That also ends the assumption that a caller runs within half a second of such a reply. Servers still wait for the loans of older mounts.

**Test.** `fusedev`: `TestALateReplyMakesTheKernelDropNoName`, and the case.

**Cost.** Each directory of a busy path takes two requests where it took one; both are answered from the mount's memory. A `stat` eight deep took 221 µs for 137 µs. The main job's rate did not change by more than a busy machine's noise.
Renaming or removing a busy directory no longer waits 2.5 s.
