# The room that a backup took emptied the trash

**Found by** an independent test of backups.

**How it showed.** One metadata server had 8 MiB above its reserve. After `backup begin`, creates got `ENOSPC` until the backup ended. If `begin` took 30 s, the whole trash went too.

**Cause.** A save stopped only once the disk had been seen to be full. And the trash was spared while a backup was open, but its parts take their room before that.

**Fix.** A save looks at the disk before each record, and stops an eighth above the reserve. The trash gives nothing up while a full server has a part of any backup.

**Test.** `TestABackupLeavesOutAMetadataServerThatItWouldFill`, `TestTheTrashOutlastsTheRoomThatASlowBackupTakes`. Cases: `backup-begin-spares-a-tight-metadata-disk`, `slow-backup-begin-spares-the-trash`.

**Cost.** A backup needs that much more room on most replicas. While a server is full, each leader makes two more calls a second.
