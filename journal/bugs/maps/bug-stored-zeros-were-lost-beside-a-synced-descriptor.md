# Stored zeros are lost beside an `O_DSYNC` descriptor

**Found by** an independent test of [the fix for a synced write beside a map](bug-a-synced-write-cleared-another-nodes-append.md), which caused it. `8049d3f` and `252704b` do not have it.

**How it shows.** A file is mapped, and is also open with `O_DSYNC`, though that descriptor may be idle. Another node appends a record. A program copies it by a `write` from the map, stores zeros over it, and syncs.
In 7 tries of 12 the record was still there (`stored-zeros-survive-a-write-from-the-map`).

**Cause.** By the code, `doubtNewSpace` (`mount/newspace.go`) marks new bytes as ones that the kernel may clear, if whoever holds the file's lock is silent for 0.1 s. A writer that is faulting in its buffer looks the same,
and so does a `utime` that waits for the page. A zero in a marked byte is not published.

**Tried.** Two narrower rules cured the forms with a slow `msync`, and [with the node's own bytes](bug-zeros-over-a-nodes-own-append-were-lost.md), but not this one. The fix that caused it is kept:
without it, half of all tries turned another node's closed append to zeros, which is worse.

**Since fixed.** The cases above hold now that pages are kept only under [delegations](../../../docs/delegations.md). Which change cured each was not traced.
