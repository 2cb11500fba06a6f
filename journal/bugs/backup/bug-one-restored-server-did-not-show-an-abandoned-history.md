# One restored server did not show that a history was abandoned

**Found by** an independent test of the operator's tools.

**How it showed.** One metadata server had been off since the backup, and another was put back to it. When the third started on its own, later disk, no partition had a leader
(`cases/backup/restore-survives-a-late-server-when-another-was-idle`).

**Cause.** [A disk counted as abandoned](bug-a-server-left-out-of-a-restore-took-over.md) only if two servers had skipped marks that it had heard, since one may harmlessly lose its last second. The idle server had skipped none.

**Fix.** Each server tells its witnesses which of its marks was last recorded by enough of them. No start skips such a mark unless its witnesses went back with it, so one is enough (`witness/recorded.go`).
It is not passed on, or hearsay could condemn a restored server. A start that an operator vouched for does not count, since the others may know better. Reports carry these marks too, so
that the idle server ignores one that ran through the restore.

**Test.** `store`: `TestOneRestoredServerShowsALateOneThatItsHistoryIsAbandoned` and `TestAServerThatWasIdleIgnoresOneThatRanThroughARestore`. `witness`: `recorded_test.go`.

**Cost.** Optional fields in the witnesses' message and ledger, and in an envelope, which an older release ignores. No more syncs.
