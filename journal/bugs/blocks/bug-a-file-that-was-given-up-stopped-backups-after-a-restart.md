# A lost file in the trash stopped backups again after a restart

**Found by** an independent test of backups.

**How it showed.** A rotten frame was deleted, as `status` advised, and all was well. After a restart no backup could begin.

**Cause.** Only the leader's memory knew that the file had been called lost before it was deleted.

**Fix.** The first proof that excuses the piece marks it as lost, as fsck would. A later proof that finds it takes that back.

**Test.** `TestABackupBeginsOnceARottenFileIsInTheTrash`. Case: `deleted-lost-file-stays-excused-after-a-restart`.

**Cost.** None.
