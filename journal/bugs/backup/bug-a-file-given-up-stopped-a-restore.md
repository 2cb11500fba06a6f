# A file that fsck had given up stopped a restore

**Found by** an independent test of the fix for restores on empty block disks.

**How it showed.** `restore` called whole copies of stopped servers damaged, and advised `--accept-loss`.

**Cause.** Its sample of extents took in pieces that were known to be lost, and it blamed their holders.

**Fix.** Before it blames a server for a piece, it reads the piece's row of the reverse map, and excuses one that is marked lost.

**Test.** `TestARestoreOfStoppedServersExcusesOnlyWhatWasGivenUp`. Case: `restore-takes-whole-copies-with-a-file-given-up`.

**Cost.** One more call for each lost piece in the sample, and for each server that is blamed. With a backup of format 2, each reads a saved partition.
