# msync returned without a store that was made beside another thread's fault

**Found by** following up an independent test of the mount, in which a `pread` missed its own thread's store.

**How it showed.** Two threads stored to a clean page of one map at almost the same moment. The later one's `msync` succeeded, and another mount read the old bytes.

**Cause.** The kernel had [yet to mark the page dirty](open-a-store-beside-a-fault.md), so it did not write it back.

**Fix.** A sync first has the kernel write back and drop all pages of a file that has been opened for writing. That waits for the fault, which holds the page's lock.

**Test.** `cases/msync-takes-a-store-beside-a-fault` shows the race. `TestASyncTakesThePagesThatLookClean` checks only that the pages are taken.

**Cost.** After each `fsync`, `msync` or `O_SYNC` write, a map of that file must load its pages again. That was not measured. Files with no pages pay nothing.
