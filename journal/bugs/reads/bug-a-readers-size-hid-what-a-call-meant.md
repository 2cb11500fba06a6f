# A reader's new size hid what an unseen call meant

**Found by** an independent test of what the manual admitted.

**How it showed.** With no fault, an io_uring append overwrote another node's synced records, and a failed one cut them off. So did a failed one on a mount that had been moved.

**Cause.** Such a write counts as a possible append, and a truncation as the kernel's own, if it is at the kernel's size. That was judged by the size of the moment, which a reader can raise while the request is on its way. A look at the size that failed let the truncation through.

**Fix.** Each size that the kernel has had counts, back to the last answer under the inode's lock (`vfs/former.go`), to the open, or to the thread's last read, stat or lock (`mount/starts.go`). A failed look refuses.

**Test.** `vfs`: `TestEverySizeThatAReaderReplacesCountsUntilTheNextAnswerUnderTheLock`. Cases: `ring-append-beside-a-reader-overwrites-nothing`, `failed-ring-write-beside-a-reader-truncates-nothing`, `failed-write-on-a-moved-mount-truncates-nothing`.

**Cost.** An unseen write over bytes that another node has just added can give `ESTALE` once, if another thread has read them.
