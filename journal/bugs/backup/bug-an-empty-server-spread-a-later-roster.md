# An empty server spread a later roster after a restore

**Found by** an independent test of backups.

**How it showed.** A metadata server was removed during a backup. After the restore a partition stayed at one replica, and then had no leader.

**Cause.** The copies taught the later roster to an empty server, which spread it in the new incarnation.

**Fix.** The restore makes the backup's roster leap at once.

**Test.** `restore-outlasts-a-removal-during-the-backup`.

**Cost.** None.
