# The checks of a restore had three gaps

**Found by** an independent test of the fixes to backups.

**How it showed.** Copies that were cut short passed if their files ended in zeros, as tar's do, or if they were of format 2. And on new machines, later renames were given up unasked.

**Cause.** Only the last page of a chunk was sampled, format 2 had no check, and only later bytes on block servers counted as later changes.

**Fix.** A sample is a chunk's whole last run. Without sums, the last must not be blank. Later changes are found by their receipts in the logs.

**Test.** `restore-refuses-a-cut-copy-that-ends-in-zeros`, `upgraded-restore-refuses-copies-that-are-cut-short`, `copies-after-a-power-cut-keep-later-names`.

**Cost.** A whole backup of format 2 whose disks really end in zeros needs `--accept-loss`.
