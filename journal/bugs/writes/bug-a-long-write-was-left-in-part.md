# A long write was left in part

**Found by** an independent test of what the manual admitted.

**How it showed.** A killed `pwrite` of 8 MiB left two versions mixed. A synced append by `io_submit` showed in parts, and a crash left one.

**Cause.** Only appends, long vectors and synced blocking calls were fetched whole from their caller.

**Fix.** Every direct write that may have a second part is fetched with its first, and those of `io_submit` are found by their control blocks. If the disks fill meanwhile, the call fails, and the file's unpublished writes are dropped with it. A short count would publish part of a call.
A kill ends only a wait of 0.25 s for one part, and the call is then dropped whole, with the file's other unpublished writes.
Still in parts: callers that cannot be traced, io_uring, several appends to one file in one `io_submit`, and a killed write through the kernel's pages.
For an untraced caller no refusal is left: a kill between two parts looks just like one after a whole `writev`, so to drop the first would lose the second.

**Test.** `mount`: `TestAKillTearsNoLongWrite`, `TestALongSyncedWriteByIOSubmitIsNeverSeenInPart`. Cases: `killed-long-write-is-whole`, `long-synced-asynchronous-append-is-whole`.

**Cost.** Writes of about 1 MiB and more are copied twice more.
