# A restore expired the backup's trash

**Found by** reading the code, and then a simulation.

**How it showed.** A backup that was older than the trash's policy was restored. Its trash was gone before a mount could start.

**Cause.** The time in which the entries lay in the backup counted against them.

**Fix.** A restore or salvage marks each partition, whose leader then dates the mark by the majority's clock. Every entry is kept for its full time from then. No entry is rewritten. To add only the backup's age would be closer, but copies of stopped servers do not know theirs. A directory that is kept for the sake of its entries gets their full time too: an independent test found that it expired before them (`TestARenewedDirectoryOutlastsItsEntries`, `restored-trash-outlasts-its-deleted-parent`).

**Test.** `TestTheTrashOfAnOldBackupIsKeptAnewAndThenExpires`.

**Cost.** After a restore, entries stay up to twice as long. A directory's record has one more field.
