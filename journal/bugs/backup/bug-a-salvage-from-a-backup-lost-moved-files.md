# A salvage from a backup lost the files that compaction had moved

**Found by** an independent test of the operator's tools.

**How it showed.** A metadata server was backed up, a repack ran, and the backup was salvaged. Every old file gave `EIO`, though its bytes were on the block servers.

**Cause.** Compaction [left notes of its moves](bug-a-salvage-could-not-find-moved-pieces.md) only while it saw a replica lag, and freed them afterwards. It cannot see a backup.
Nor did it count a server that had been down for long enough to be lost, or for too short a time to be noticed.

**Fix.** The copy of a piece always ends with a note of where it was (`schema/moved.go`). The note is part of the new piece, and no extent maps it, as with the tail of a truncated file.
So it is copied, healed and freed with the piece, and every release can read the file. The file of notes is gone.

fsck searches the orphans for the notes of the pieces that it has lost, and checks the bytes before each against the file's checksums (`reclaim/search.go`).
A piece within 24 bytes of 1 MiB has no room for a note. It is moved alone, so it starts at a page, and its sixteen checksums are enough to find it.

**Test.** `sim`: `TestRepairFindsWhatWasMovedSinceTheBackupThatIsSalvaged`, `TestNotesOfMovesGoWithTheirPieces`. Case: `compacted-files-survive-a-salvage-from-a-backup`.

**Cost.** A piece grows by 24 bytes at each move, which `used_bytes` counts. After a salvage, fsck holds up to one arena in memory, and checksums orphans sixteen times over if it has lost a long piece.
A leader of an earlier release refuses a copy with a note, so compaction skips its partitions until the upgrade is done. What an earlier release moved has no note.
