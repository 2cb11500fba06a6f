# Each dead writer cost a scan of every extent

**Found by** an independent test at ten times the usual size.

**How it showed.** A block server that paused for 2 s caused 70 scans of 7.2 million extents, eight at a time, and writers waited for up to 840 ms.

**Cause.** Orphans are freed only once the extents confirm them. Each arena's sweep read all extents for itself, as fast as it could.

**Fix.** One scan runs at a time, for all the sweeps that are waiting, up to 1,024. A server reads one page at a time, and rests for as long as that took. A scan still grows with the filesystem.

**Test.** `reclaim`: `TestTheOrphansOfManyDeadWritersShareTheirScans`.

**Cost.** A lone scan takes longer, so a lone dead writer's room returns later. The request for a page names several arenas.
