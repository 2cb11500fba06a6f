# Full disks dropped bytes that calls had counted

**Found by** an independent test of full disks.

**How it showed.** A `sendfile` that ran out of room returned 31 MB, and the file had none. And one store to a mapped header cost 5.7 MB of writes that had succeeded. Only a later call failed.

**Cause.** A copy that was refused midway was dropped whole, though the kernel returns the count of its earlier steps. A written-back page had no room reserved, and its failure was that of all that was unpublished.

**Fix.** A copy keeps its earlier steps. A page that comes beside unpublished writes reserves room, and if there is none those writes are published first. By reading, that cannot be done in the middle of a long call, and writes that come after such a page still share its fate.

**Test.** Cases: `short-copy-on-full-disks-counts-true`, `writes-beside-a-map-outlast-full-disks`.

**Cost.** While room is short, such a write-back waits for a publication.
