# Disks that all went back by a few seconds were believed

**Found by** an independent reading of the manual.

**How it showed.** Every server died, and every disk was put back by less than 5 s. They served without the last confirmed changes, though their notes had not gone back.

**Cause.** A server wrote its note only every 5 s.

**Fix.** It overwrites the note after each write to its log, at most once in 10 ms, and syncs it as seldom as before. That narrows the gap and does not close it: a power cut still takes the unsynced note.
To close it, each commit would have to wait for a sync of the note. Notes are best kept on storage that the servers share, and a hang of that would then stop them all.

**Test.** `store`: `TestDisksThatAllWentBackByOneChangeServeNothing`.

**Cost.** Up to a hundred small unsynced writes a second. A disk that lacks only its last second is now known to be old, and is refilled. If most of a partition's disks do, it waits for a restore or a salvage.
