# A restore took an earlier night's metadata

**Found by** an independent test of backups.

**How it showed.** The manual's `rsync` was run on six nights. The restore exited with 0, and every file gave `EIO`.

**Cause.** The copies had six manifests, and the first that was listed won. Nothing held the block servers to it.

**Fix.** The newest wins, by the mark in it. [Every part is checked first](../../decisions/backup.md#checking-before-a-restore), which also refuses copies that were cut short.

**Test.** `nightly-copies-restore-the-last-night`, `TestOfManyNightsCopiesTheLastIsRestoredOnceItIsWhole`, `TestARestoreRefusesCopiesThatLackDataAndChangesNothing`.

**Cost.** The manifest and the protocol grew. A restore reads the saved partitions twice, and needs block servers. `begin` scans the arenas twice, and each block server reads its journal and 64 MiB.
