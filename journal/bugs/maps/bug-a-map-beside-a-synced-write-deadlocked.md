# A map beside a synced write deadlocked the mount

**Found by** an independent test of the mount.

**How it showed.** One thread wrote by `io_submit` under `O_DSYNC`, while another mapped the file. The program could not be killed, and every `ps` on the machine hung too.

**Cause.** The write held a page's lock until it was answered. `mmap` held the lock of the process's maps, and waited for that page. The mount waited for that second lock, to read the write's flags in the program's memory.

**Fix.** Every reading of a caller's memory or maps runs aside. It is given up if it sleeps for a lock while a thread of that process sleeps for a page, and the mount then does as for a caller that it cannot trace.

A mapper that shares the memory without being a thread was not looked for until [a later fix](bug-a-map-in-shared-memory-deadlocked.md).

**Test.** `internal/mount`: `TestAMapBesideASyncedWriteOfTheSameProcessEnds`. The load that showed it hung in 8 runs of 9 before, and in none of 6 after.

**Cost.** A copy and a goroutine for each reading. In that race the call waits 0.3 s, and an `RWF_APPEND` of `io_submit` goes unseen.
