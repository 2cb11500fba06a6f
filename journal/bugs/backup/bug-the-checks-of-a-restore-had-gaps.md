# The checks of a restore had gaps

**Found by** an independent test of the fixes to backups.

**How it showed.** Copies that were cut short passed if their files ended in zeros, as tar's do, if they were of format 2, or if they were of stopped servers. And on new machines, later renames were given up unasked.

**Cause.** Only the last page of a chunk was sampled, copies without sums had no check, and only later bytes on block servers counted as later changes.

**Fix.** A sample is a chunk's whole last run. Without sums, the file's length is held to its journal; we first refused a blank last run, which real zeros also are. Later changes are found by their receipts in the logs.

**Test.** `restore-refuses-a-cut-copy-that-ends-in-zeros`, `upgraded-restore-refuses-copies-that-are-cut-short`, `restore-refuses-stopped-copies-without-their-data`, `copies-after-a-power-cut-keep-later-names`.

**Cost.** A restore of stopped servers waits 3 s for a block server that is down. Without sums, a device that was copied in part, or not at all, still passes.
