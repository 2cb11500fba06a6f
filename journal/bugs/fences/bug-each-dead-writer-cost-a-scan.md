# Each dead writer cost a scan of every extent

**Found by** an independent test at ten times the usual size.

**How it showed.** A block server that paused for 2 s caused 70 scans of 7.2 million extents, eight at a time, and writers waited for up to 840 ms.

**Cause.** Orphans are freed only once the extents confirm them. Each arena's sweep read all extents for itself, as fast as it could.

**Fix.** One scan runs at a time, for all the sweeps that are waiting, up to 1,024. A server reads one page at a time, and rests for as long as that took. A scan still grows with the filesystem.

**Test.** `reclaim`: `TestTheOrphansOfManyDeadWritersShareTheirScans`.

**Cost.** A lone scan takes longer, so a lone dead writer's room returns later. The request for a page names several arenas.

**Still open** (`dead-writer-costs-the-same-at-any-size`). The scan is what keeps a damaged reverse map from freeing a file's bytes, so it cannot simply go. A count of each arena's extents in each partition could replace it.
That was not built: every change of an extent would have to keep it, repairs and compaction too, and no migration of single rows can make it for older arenas.
