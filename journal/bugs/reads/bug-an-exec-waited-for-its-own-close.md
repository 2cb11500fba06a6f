# An exec waited for its own close

**Found by** an independent test under Linux 6.1.

**How it showed.** `system("true")` never returned in a program that had used a file through `O_RDWR`.

**Cause.** Some kernels close files in `execve` under a lock that `/proc/PID/syscall` needs, and the mount read that to answer the close.

**Fix.** It first reads `status`, which takes no such lock. A process with no program text is in `execve`.

**Test.** Case: `exec-beside-an-open-file-ends`, under Linux 6.1.

**Cost.** One more reading of `/proc` for a close that fails, or may have stores to fetch.
