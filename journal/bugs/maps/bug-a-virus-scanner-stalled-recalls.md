# An on-access scanner stalled recalls

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Another node's write to a mapped file waited for the whole patience. On Linux 6.1 an append to an open log gave `EIO`.

**Cause.** A recall opens the file to drop its pages, and that open waits for the scanner. On a node that has a shared map, every read takes a delegation, since the map may have told of other nodes' writes. So the scanner's read waited for the recall. Before Linux 6.6 it reads through the page cache, which needs one on any node.

**Fix.** A descriptor that fanotify has opened is read as on a node with no map (`isScanners` in `mount/page_reads.go`). The opener's stack says which those are. On an older kernel, one that is opened during a recall is direct.
We did not open the file through a private bind mount, which would only hide it from scanners that mark mounts.

**Test.** `virus-scanner-stalls-no-recall`, which is among the quick cases. It also held once with a scanner that has one thread and marks the whole filesystem, beside 200 dirty pages.
On Linux 6.1 it held, and so did `virus-scanner-fails-no-append`, twice. Both watch a clock, so CI does not run them under emulation.

**Cost.** On a node with a shared map, each open reads its caller's system call in `/proc`.

**Still open,** from reading. A scanner that maps or splices the file needs pages on any kernel. Before Linux 6.6, a descriptor that was opened just before the recall waits for pages, which stops a scanner that has one thread.
And one that is direct cannot be mapped shared there.
