# A stranger that only computed failed the sync of a map

**Found by** repeating the quick cases, eleven at a time on five cores. `idle-reader-fails-no-sync-of-a-map` got `EIO` in 2 of its first 5 runs, once just as `write-beside-a-thread-that-waits-in-mmap-is-whole` made its write.

**How it showed.** `msync` gave `EIO` for a page that a direct read might have been filling, though no process that had the file was reading.

**Cause.** A process whose maps cannot be read in time counts as having the file. A thread that is running counts as being in a read, if its process has a direct descriptor or a file of another FUSE filesystem.
[The earlier fix](bug-a-starved-look-took-a-stranger-for-a-reader.md) looked at the threads a second time, but one that computes is running at every look. And a look that the mount had given up for a deadlock was taken for a map that had been seen, with no second look.
Those two runs were not traced. The new case shows this cause at every run.

**Fix.** When the maps are unknown, for either reason, each running thread has 0.25 s to be seen in its own code or in another call. That proves that any read which it was in has ended.

**Test.** `TestAThreadThatWasRunningIsAReaderUntilItIsSeenElsewhere`, and the case `locked-stranger-fails-no-sync-of-a-map`, in which 5 syncs of 5 failed before the fix. That case is not in the checks, since it would slow the searches of the steps beside it.

**What is left.** A stranger with unreadable maps still fails the sync if it is in a direct read, has a busy io_uring, or gets no processor for 0.25 s. So does one that computes where `perf_event_open` is refused.
After the fix, `idle-reader-fails-no-sync-of-a-map` gave no `EIO` in about 100 runs on five cores. It gave one in 13 runs on a single core that it shared with another case, on a machine with 1,200 processes. That was not traced.
