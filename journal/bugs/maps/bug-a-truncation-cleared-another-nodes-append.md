# A truncation that lengthened a file cleared another node's append

**Found by** an independent test of the mount.

**How it showed.** A process kept storing to a map of a file's first bytes. Another node appended a record and closed, and 0.3 s later the first lengthened the file with `ftruncate`. Half of such records turned to zeros.

**Cause.** Inferred to be that of [the allocation](../blocks/bug-an-allocation-cleared-another-nodes-append.md). The kernel still held the size from before the append, and cleared the map's page from there on.

**Fix.** `SetAttr` notes the new space as `Fallocate` does, and the same is left.

**Test.** `TestZerosThatTheKernelPutsInAPageAreNotPublished` has the marks. Only `cases/maps/truncation-beside-a-map-spares-appends` shows that a truncation makes them.

**Cost.** A truncation that may lengthen a file which is open for reading takes a visit. A read of pages that it is waiting for takes 0.1 s more, if it has bytes in the new space.
