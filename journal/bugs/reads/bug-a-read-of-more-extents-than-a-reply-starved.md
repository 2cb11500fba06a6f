# A read of more extents than a reply holds starved

**Found by** reading the cost of [an earlier fix](bug-a-fragmented-read-starved-beside-writers.md).

**How it showed.** One read of 60,000 records gave `EIO` after 20 s, while other nodes kept rewriting single records.

**Cause.** Its extents took two replies, and the file had always changed between them. A reply was also thrown away if the mount had meanwhile heard of a later version.

**Fix.** The mount sends a digest of each group of extents that it has. The server goes through the whole range in one view, and sends only the groups that differ (`askAllExtents` in `client/window.go`).
The read uses that version even if a later one is known by then, unless this mount had unpublished writes to the file. Such a read could still be overtaken, [until later](bug-a-local-writer-starved-a-read-of-many-extents.md).

**Test.** `TestAReadOfMoreExtentsThanFitInAReplyOutrunsAWriter`, and `cases/reads/read-of-many-extents-ends`.

**Cost.** An optional field in a request and in its reply, which the older release ignores. Such reads are slow: 4 s for 60,000 extents, and 10 to 37 s for 110,000, on a busy machine.
