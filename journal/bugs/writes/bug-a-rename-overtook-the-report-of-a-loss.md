# A rename overtook the report of a loss

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** A node lost its link for longer than its patience, but not its lease, and dropped writes. Another node's rename waited for it, and then replaced a good file in 1 to 12 tries of 12. `b081fdbd` does the same. It takes a patience that is shorter than the lease.

**Cause.** The answer to a hail says that the writer lives, and not that its reports have arrived.

**Fix.** A mount answers a roll only when the servers have each loss from before it (`client/intent_reports.go`). A renewal can stand for the answer to a hail, so it leaves out the partitions that lack a report,
as it does for a create that is under way. The leader takes such a partial report only for a file of another partition, and never for a tree.

**Cost.** Nothing unless a loss is on its way. Then that partition frees no deleted file until it has the report, and the renames of this mount's other open files wait for two renewals. No message changes.

**Test.** `TestARenameWaitsForTheReportOfALoss` and `TestAMountThatOwesAReportAnswersOnlyForFilesOfOtherPartitions`. Case: `rename-waits-for-the-report-of-a-loss`.
