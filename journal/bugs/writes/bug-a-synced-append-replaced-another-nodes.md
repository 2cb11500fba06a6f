# A synced append was also published over another node's

**Found by** an independent test of the mount.

**How it showed.** On a mount in its own PID namespace, a process kept storing to a map of a log's first bytes. Another node appended a record, and then this one did under `O_DSYNC`. One time in six the first record became a copy of the second.

**Cause.** Such an append goes through the pages, so the kernel copies it to its own end of the file, where the other's had landed. The map's write-back had that copy.
It passed for sound filler, or else for stores, if the page had been read during the write.

**Fix.** `wroteThrough` in `client/pages.go`. An append makes the pages stale at once, and not only when it is published. If a page may have missed it, its range is left out of the write-back.

**What is left.** By the code, a write-back that arrives between the kernel's copy and the append's request would still publish the copy, if the kernel's size had risen over it just then. We have not seen that.

**Test.** `TestTheKernelsCopyOfAnAppendIsNotPublishedInItsPage`, and `cases/synced-append-beside-a-map-spares-appends-own-pid-ns`.

**Cost.** Stores that are published with such an append take a publication of their own.
