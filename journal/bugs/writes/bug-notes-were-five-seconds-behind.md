# Disks that all went back by a few seconds were believed

**Found by** an independent reading of the manual.

**How it showed.** Every server died, and every disk was put back by less than 5 s. They served without the last confirmed changes, though their notes had not gone back.

**Cause.** A server wrote its note only every 5 s.

**Fix.** A server syncs its note after each write to its log, and only then acknowledges the write. Nothing less closes the gap: if a change is confirmed while only the disks have it,
then disks that are put back are the same as after a power cut just before it. Nor can the two syncs run side by side, since a power cut could leave the note ahead of the right disk.

The first fix, `ca7eabf`, wrote the note every 10 ms and synced it every 5 s, so a power cut still took it. It feared that a hang of storage which all notes share would stop every server.
So storage that takes over 250 ms counts as failed until it answers, and the server warns and goes on, as it does when it cannot write its note at all.

**Test.** `store`: `TestDisksThatAllWentBackByOneChangeServeNothing`, `TestNotesThatHangStopNoChange`.

**Cost.** Each commit waits for a second sync, of one sector. A disk that lacks only its last write is known to be old, and is refilled. If most of a partition's disks do, it waits for a restore or a salvage.
