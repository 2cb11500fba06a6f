# A restore of stopped servers took empty or older block disks

**Found by** an independent test of backups.

**How it showed.** The block servers' copies were missing, or a week older than the rest. `restore` exited with 0, and every file gave `EIO`. Servers that `cluster.json` does not list, and devices that were copied in part, went unchecked too.

**Cause.** Such copies, like backups of format 2, have no manifest of their data. Only the length of each file was checked.

**Fix.** The restore reads the block servers' records and a sample of extents from the metadata that it would go back to, and has those pieces verified. If one is sound nowhere it refuses, or asks for a repair if some disk is later than the metadata.

**Test.** `TestARestoreOfStoppedServersChecksEvenThoseThatWereAdded`. Case: `restore-refuses-stopped-copies-without-block-disks`.

**Cost.** One new call. Such a restore reads some hundreds of pieces, and a million extents of each partition at most; for format 2 it reads each saved partition once more. A file that was lost before the backup, and that fsck has not given up, may make it need `--accept-loss`.
