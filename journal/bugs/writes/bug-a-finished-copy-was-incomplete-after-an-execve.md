# A copy that had returned was incomplete after its own thread's execve

**Found by** a tester, a model, of [the fix for a copy that an execve had killed](bug-a-copy-that-an-execve-killed-was-complete.md). No release had it.

**How it showed.** The first thread of several made a `sendfile` that returned short, and then called `execve` with the file open. The file had every byte, but its rename gave `EIO`.

**Cause.** A thread that calls `execve` takes over the first thread's number. So the closer might have been another thread, which had killed the copier.

**What failed.** The address of a thread's robust futex list tells it from the others, but the kernel has cleared that before it closes the files.

**Fix.** `/proc` counts the bytes that the closer has written, and those of its whole process, dead threads included. If the difference is less than the copy had sent, the copier is not among the dead, and so is the closer (`OthersWroteLess`). That never calls a killed copy finished.

**Test.** `copy-that-met-a-limit-outlasts-an-execve`. `finished-copy-outlasts-an-execve` holds, and `copy-cut-by-an-execve-replaces-nothing` still does, on Linux 6.1 too.

**What is left.** The file is still incomplete if the other threads and the reaped children have written as much as the copy, if the copy returned after its first step, or on a kernel that closes the files after it has replaced the memory.
