# A repair moved pieces without a note

**Found by** an independent test of the operator's tools.

**How it showed.** Compaction moved files while one of their block servers was down. A backup was salvaged and repaired, and all were there. After a second salvage from that backup, all were lost.

**Cause.** One copy had discarded each piece, so fsck wrote it again from the other, and freed compaction's copy. Only that had [the note of where the piece was](bug-a-salvage-from-a-backup-lost-moved-files.md).

**Fix.** Such a piece now ends with a note too (`check/salvage.go`).

**Test.** `sim`: `TestRepairFindsWhatAnEarlierRepairMovedSinceTheBackup`. Case: `second-salvage-finds-mended-files`.

**Cost.** 24 bytes for each piece that fsck moves.
