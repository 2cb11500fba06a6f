# A synced write further on cleared another node's append

**Found by** an independent test of the mount.

**How it showed.** A process kept storing to a map of a file's first bytes. Another node appended a record and closed, and 0.3 s later the first wrote beyond it under `O_DSYNC`. Up to half of such records turned to zeros.

**Cause.** A write through the pages clears them from the kernel's size up to its own start. Here it found the old size, and slept on the map's page, whose read was waiting for the new size to be admitted.
That read brought the record, and the writer then cleared it. A trace showed the zeros in a write-back that often came before the write's own request. So the mount has no notice of the call, as it has of [an allocation](../blocks/bug-an-allocation-cleared-another-nodes-append.md).

**Fix.** The writer holds the file's lock. So `toldSize.floor` keeps the least size that a holder can have found, and rises with each request under the lock. While a file can be both stored to and written through its pages,
a read of pages with bytes beyond the floor has a visitor take the lock. If that has to wait [for a holder that makes no request](bug-stored-zeros-were-taken-for-the-kernels.md), the bytes are marked as for an allocation.

**What is left** is as for an allocation. But these marks are a guess. If some other call keeps the lock for 0.1 s in silence, a store of zero over another node's new bytes is lost too, until the page is dropped as stale.

**Test.** `TestAWriterMayHaveFoundAnySizeSinceTheLockWasLastTaken` has the floor, and `cases/maps/synced-write-beside-a-map-spares-appends` the kernel's part.

**Cost.** Only for a file that is open both `O_RDWR` and with `O_DSYNC`: a read of pages that another node has added waits for the file's lock, for 0.4 s at most unless the machine is overloaded. On a log that another node keeps lengthening, [the slowest calls take twice as long](bug-waits-for-a-growing-files-size.md). [A program's zeros can be lost.](bug-stored-zeros-were-lost-beside-a-synced-descriptor.md)
