# Slow publications starved a read of many extents

**Found by** reading the cost of [an earlier fix](bug-a-local-writer-starved-a-read-of-many-extents.md).

**How it showed.** One read of 60,000 records gave `EIO` after the whole patience. Other nodes kept changing the file, a process on the reader's own kept writing it, and each sync of a block server took 3 s.
On real mounts that took a very busy machine, and came once in nine tries, so there is no case. On virtual time it comes every time.

**Cause.** The read waited 2 s for its mount's writes to be published. After its next walk it began a new wait, for the writes that had come since too. If each publication took longer, none was ever seen to end.

**Fix.** The read goes on waiting for the same flush, 2 s at a time (`briefFlusher` in `client/read.go`). It needs only the writes that came before it.

**Test.** `TestAReadOfManyExtentsOutrunsASlowWriterOnItsOwnMount`.

**Cost.** None.
