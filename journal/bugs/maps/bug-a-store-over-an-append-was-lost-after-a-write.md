# A store over another node's append was lost after a write

**Found by** an independent test of the mount. `252704b` has it too.

**How it showed.** A thread wrote to a file, and another node appended a record. The thread read that with `pread`, stored over it in a map, and synced. The file kept the old record, 209 times in 2,817 on a busy machine.

**Cause.** `insist` (`mount/ends.go`) stops raising the kernel's size if the latest writer is asleep, since a write may be waiting to drop those pages. Here it was asleep in this very fault.
The kernel kept its old size, and its write-back stopped there.

**Fix.** A thread that sleeps outside of any system call is in no write, so `insist` goes on.

**Test.** Only the case `store-over-an-append-survives-after-a-write`, which then lost none of 2,773. We have no Go test that forces it.

**Cost.** One more reading of `/proc` while a size is slow to rise. Beside another local writer, [a fault can now take half a second, and the store can still be lost](bug-a-map-lagged-behind-a-read.md). By the code the loss remains if the last writer is asleep in some other call, or the mount may not trace it.
