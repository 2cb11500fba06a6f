# A rotten file in the trash stopped every backup

**Found by** an independent test of backups.

**How it showed.** A frame rotted on both disks. `status` said to delete it, and after that `backup begin` still refused.

**Cause.** The trash kept the file, so its arena was never found whole.

**Fix.** A piece that only the trash has is excused if every copy has other bytes in its place. If some disk lacks it altogether, the right disk may be unmounted, so that still refuses, and `status` now names the command that gives the file up.

**Test.** `TestABackupBeginsOnceARottenFileIsInTheTrash`. Case: `backup-begins-once-a-lost-file-is-deleted`.

**Cost.** None.
