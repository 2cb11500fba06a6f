# Stored zeros are lost beside an `O_DSYNC` descriptor

**Found by** an independent test of [the fix for a synced write beside a map](bug-a-synced-write-cleared-another-nodes-append.md), which caused it. `8049d3f` and `252704b` do not have it.

**How it shows.** A file is mapped, and is also open with `O_DSYNC`, though that descriptor may be idle. A program stores zeros over a record that has just been appended, and syncs. The record is still there.

| Case | It also takes | Lost |
|---|---|---|
| `stored-zeros-survive-a-write-from-the-map` | Another node's append, and a `write` from the map | 7 of 12 |
| `stored-zeros-survive-a-stat-and-a-utime` | One node only, and threads in `fstat` and `futimens` | Up to 0.5% |

With two nodes that append in turn, the idle descriptor is enough.

**Cause.** By the code, `doubtNewSpace` (`mount/newspace.go`) marks new bytes as ones that the kernel may clear, if whoever holds the file's lock is silent for 0.1 s. A writer that is faulting in its buffer looks the same,
and so does a `utime` that waits for the page. A late `stat` makes the node's own bytes count as new. A zero in a marked byte is not published.

**Tried.** To doubt no byte below the reach of the mount's own writes and stores cured the second case in a few runs, and not the first. It had too little testing to be taken.
