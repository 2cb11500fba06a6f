# An on-access scanner stalled recalls

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Another node's write to a mapped file waited for the whole patience.

**Cause.** A recall opens the file to drop its pages, and that open waits for the scanner. On a node that has a shared map, every read takes a delegation, since the map may have told of other nodes' writes. So the scanner's read waited for the recall.

**Fix.** A descriptor that fanotify has opened is read as on a node with no map (`isScanners` in `mount/page_reads.go`). The opener's stack says which those are.
We did not open the file through a private bind mount, which would only hide it from scanners that mark mounts.

**Test.** `virus-scanner-stalls-no-recall`, which is among the quick cases. It also held once with a scanner that has one thread and marks the whole filesystem, beside 200 dirty pages.

**Cost.** On a node with a shared map, each open reads its caller's system call in `/proc`.

**Still open.** Before Linux 6.6 the scanner reads through the page cache, and every page needs a delegation: `virus-scanner-fails-no-append`. Its descriptor could be made direct there, which would refuse it a shared map. We have not tried that.
A scanner that maps or splices the file needs pages on any kernel.
