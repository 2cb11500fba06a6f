# An allocation cleared another node's append in a mapped page

**Found by** an independent test of the mount.

**How it showed.** One node appended to a log. On another, one process stored to a map of the last page, and a second called `fallocate` for a length that the log already had.
About 60 synced appends of 2,500 turned to zeros. `FALLOC_FL_KEEP_SIZE` was safe.

**Cause.** Inferred, from [the same effect of a `chmod`](../maps/bug-a-chmod-cleared-another-nodes-append.md). The allocation ends beyond the size that the kernel holds, so the kernel takes the rest for new space, and clears it in the page.
The map's write-back then published those zeros as stores.

| Tried first, before the reply | Runs of zeros |
|---|---|
| A visitor raises the size, as for a `chmod` | As many. The kernel takes no attributes during an allocation. |
| The pages are dropped | 19 to 27. They can be read in again before the kernel clears them. |
| That, and the size is raised by a notice that stores no bytes | 18 to 26 |

**Fix.** `mount/newspace.go` lets the kernel clear the page, and does not believe it. A visitor reads the kernel's size, which cannot change during the call. In the pages that are loaded, each byte between there and the allocation's end
that is not zero is marked (`Handle.MayBeCleared`). If it comes back as zero it is no store, and the page is stale, so it is no filler either. A page that is read later is marked too, unless the reply is seen to land first.
The case then had no zeros in five runs, one of them in the mount's own PID namespace, and one without file handles.

**What is left.** Until such a page is dropped as stale, within about a second, a map or `sendfile` can show the zeros (`pages-show-no-zeros-after-an-allocation`), and a program's own store of zero to a marked byte is lost,
like any [store of what a stale map shows](../../../cases/maps/store-of-what-a-stale-map-shows-survives). A page that is read over a second after the reply, after a write-back into the new space, or [while the file has other requests](../maps/bug-stored-zeros-were-taken-for-the-kernels.md), is not marked.

**Test.** `TestZerosThatTheKernelPutsInAPageAreNotPublished` has the marks, and `cases/maps/allocation-beside-a-map-spares-appends` the kernel's part.

**Cost.** An allocation that may lengthen a file which is open for reading takes a visit. A read of pages that the allocation is waiting for takes 0.1 s more, if it has bytes in the new space.
