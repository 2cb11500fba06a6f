# A loss in another file failed a slow read

**Found by** an independent test of the core.

**How it showed.** A read of 12,000 records, a few of which another node kept rewriting, gave `EIO` after half a minute. Meanwhile its mount had been fenced, and had dropped another file's writes.

**Cause.** A new try [keeps what the last had fetched](bug-a-fragmented-read-starved-beside-writers.md), unless writes were dropped, whose bytes may be in the buffer. The read compared the whole mount's count of losses with that at its start.
So after any loss every try fetched everything, and was overtaken. Each also counted towards calling the bytes lost, though they had only been overwritten.

**Fix.** Each file counts its own dropped drafts, and a try looks back only to the start of the last. Whether a try counts towards a loss no longer depends on drops.

**Test.** `TestAReadThatIsOftenOvertakenOutlastsDroppedWrites`, and `cases/reads/read-of-many-extents-outlasts-a-loss`.

**Cost.** None.
