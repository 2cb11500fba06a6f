# A writer on the reader's own mount starved a read of many extents

**Found by** an independent test of [an earlier fix](bug-a-read-of-more-extents-than-a-reply-starved.md).

**How it showed.** One read of 60,000 records gave `EIO` after the whole patience, with no fault, while other nodes and a process on the reader's own kept rewriting single records.

**Cause.** A read may use extents of a version that has been overtaken only if they have all that its mount wrote before. A busy local writer nearly always has something unpublished.

**Fix.** From its third spoilt walk on, a read publishes the mount's writes to the file before it asks. It waits for that for 2 s at most and then walks again, since a write that is under way may be waiting for the read.

**Test.** `TestAReadOfManyExtentsOutrunsAWriterOnItsOwnMount`, and `cases/reads/read-of-many-extents-ends-beside-a-local-writer`.

**Cost.** Those writes are published up to 2 s sooner than otherwise, as whole calls. The case's reads take 5 to 10 s on a busy machine. If every publication takes over 2 s, such a read could still starve, [until later](bug-slow-publications-starved-a-read-of-many-extents.md).
