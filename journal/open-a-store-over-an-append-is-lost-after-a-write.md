# A store over another node's append is lost after a write

**Found by** an independent test of the mount. `252704b` has it too.

**How it shows.** A thread writes to a file, and another node appends a record. The thread reads that with `pread`, stores over it in a map, and syncs. In about 1 try of 100 the file keeps the old record
(`store-over-an-append-survives-after-a-write`, which can hold by chance). An `fstat` before the store avoids it.

**Cause.** `insist` (`mount/ends.go`) stops raising the kernel's size if the latest writer is asleep, as it is in this very fault. The kernel presumably keeps its old size, and its write-back stops there.

**Tried.** A build that never gives up lost none of 1,441. But a write that waits for those pages needs it to give up, and that was not tested.
