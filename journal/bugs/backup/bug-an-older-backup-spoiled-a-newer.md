# After an older backup had been restored, a newer one lost files that nobody had changed

**Found by** an independent test of the operator's tools.

**How it showed.** There were two backups of the metadata, with compaction after each. The older was restored, compaction ran, and the newer was restored. Every old file gave `EIO`.

**Cause.** A piece that has moved twice ends with [two notes](bug-a-salvage-from-a-backup-lost-moved-files.md). The first repair gave the file its copy up to the first note only. The second, which the newer backup needed, was freed or left behind by the next move.

**Fix.** A copy that fsck finds takes in the notes of its later moves (`reclaim/search.go`). Files that were made between the backups are still freed by the first repair, so the runbook says to try the newest first.

**Test.** `sim`: `TestANewerBackupFindsItsFilesAfterAnOlderHasBeenRestored`. Case: `newer-backup-after-an-older-keeps-old-files`.

**Cost.** A restored piece keeps 24 bytes for each of those moves.
