# A rotten file in the trash stopped every backup

**Found by** an independent test of backups.

**How it showed.** A frame rotted on both disks. `status` said to delete it, and after that `backup begin` still refused.

**Cause.** The trash kept the file, so its arena was never found whole.

**Fix.** A piece that only the trash has is excused if this server called its file lost before it was deleted. Any other still refuses, and `status` now names the command that gives the file up. A first fix excused a piece that was rotten on every copy. An independent test showed that a merge copies rot to an empty disk, while the right one is unmounted (`TestNoBackupBeginsWithoutTheDiskThatHasATrashedFile`, `backup-waits-for-the-disk-with-the-trash`).

**Test.** `TestABackupBeginsOnceARottenFileIsInTheTrash`. Case: `backup-begins-once-a-lost-file-is-deleted`.

**Cost.** None.
