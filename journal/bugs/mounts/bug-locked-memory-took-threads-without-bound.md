# A task that waited in `mmap` took the mount's threads without bound

**Found by** a tester, a model, on a render node.

**How it showed.** One thread waited in `mmap` for a dead node's fence, while 256 others called `stat`. The mount passed its limit of 2,048 threads, and crashed.

**Cause.** Each reading of the task's memory waited for its lock, was given up after 0.3 s, and left a thread behind. The next request began another.

**Fix.** A process has 16 readings at most, and none begins while one that was given up has yet to return. The mount had 31 threads in the case.

**Test.** `TestNoReadingBeginsWhileAnEarlierIsStuck`. Case: `task-that-waits-in-mmap-crashes-no-mount`.

**Cost.** Each reading of memory makes one more system call, `tgkill`, to confirm the thread's process.
