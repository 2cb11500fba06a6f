# One lost file that a snapshot had stopped all backups

**Found by** a tester, a model, with real servers.

**How it showed.** The operator deleted a rotten file, as `status` said. It then said to delete the file in `.snapshots`, and no backup could begin.

**Cause.** A file counted as given up only if the trash had the same inode. A snapshot's holder has another number, and so has the inode that keeps the bytes of a truncated file.

**Fix.** A piece that only the trash or snapshots have is traced to the files that once had it. For a piece that was never a named loss, the advice is to delete the snapshots or to run the repair.

**Test.** `backup-begins-once-a-snapshots-lost-file-is-deleted`, `backup-begins-once-a-lost-file-is-made-again`, `TestABackupBeginsOnceALostFileIsGoneFromAllButItsOldVersions`.

**Left.** The leader remembers in memory which files it has said to delete, as before. After an election between the advice and the delete, it gives the second advice.
