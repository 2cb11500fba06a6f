# A restore exited with 0 without having seen every file

**Found by** reading the code, after an independent test of backups.

**How it showed.** With both copies of one small file damaged among 3,000, `restore` exited with 0 and the file gave `EIO`. It also exited with 0 while the only servers that had a show were down, if they were not in `cluster.json`.

**Cause.** It compared 64 stretches of each disk, or read 256 pieces. It could not be told where an added server had moved to, and so let that start later, unchecked.

**Fix.** One rule replaces both samples. Every extent of the metadata that is to be restored must match its checksums on some running block server, as that was pinned. Saved partitions are read in pages, from a bookmark. `--block` gives a new address. Copies of different moments, whose moved pieces a repair might find, now need `--accept-loss` too.

**Test.** `TestARestoreReadsEveryPiece`, `TestARestoreRefusesWhileAddedServersHaveTheOnlyCopiesAndAreDown`. Cases: `restore-reads-every-file`, `restore-needs-an-added-block-server`.

**Cost.** A restore reads one copy of all data before anything is served, which takes hours on full disks. Block servers hold a second index in memory meanwhile. `backup begin` reads no data any more.
