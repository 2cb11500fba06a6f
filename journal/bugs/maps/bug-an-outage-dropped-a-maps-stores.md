# An outage dropped a map's stores, though no call was made in it

**Found by** an independent test of [the fix for a cut-off mount's pages](../fences/bug-a-cut-off-mount-sent-old-pages.md), which caused it.

**How it showed.** A program stored to a map, and the metadata servers were away for longer than `--patience`. Its `msync` afterwards gave `EIO`, and the store was gone.

**Cause.** `POSIX_FADV_DONTNEED` writes back the dirty pages of its range. So the shedding moved the stores from the kernel, which keeps them, into the draft, which is dropped when its publication runs out of patience.

**Fix.** `shedCleanPages` in `mount/cutoff.go` asks `cachestat` where the dirty pages are, and gives the advice only for the ranges between them.

**What is left.** Before Linux 6.5 there is no `cachestat`, and all pages are shed as before. A page's first store can also fall between the count and the advice.
And the kernel writes a page back by itself once it has been dirty for about half a minute, so an outage that lasts the patience beyond that drops its stores, as it always has. Each time the next `msync` gives `EIO`.

**Test.** `TestEveryCleanPageIsShedAndNoDirtyOne` has the choice of ranges. Only `cases/maps/unsynced-store-outlasts-a-long-outage` shows it on a kernel, since any process's `sync` would spoil a test beside others.

**Cost.** In an outage, some dozens of system calls for each run of dirty pages, every 4 s.
