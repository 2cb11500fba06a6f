# A backup began on empty disks

**Found by** an independent test of backups.

**How it showed.** Two block servers ran on empty mount points. `begin` and `end` succeeded, and every restored file gave `EIO`.

**Cause.** The arenas were checked only if a server was down.

**Fix.** They always are. A server on another disk counts as absent, and an arena needs a copy that is not unproved.

**Test.** `backup-is-refused-while-disks-are-not-mounted`, `TestNoBackupBeginsWhileAFilesDisksAreNotMounted`.

**Cost.** No backup begins between the finding of a loss by a proof and its repair.
