# A metadata server that ran through a restore wrecked it

**Found by** an independent test of the operator's tools.

**How it showed.** One server was cut off or frozen while the others were put back to a backup. When it was heard again, partitions lost their leaders, files gave `EIO`,
and a directory of the abandoned history came back (`cases/backup/restore-survives-a-cut-off-metadata-server`).

**Cause.** [The check for an abandoned history](bug-a-server-left-out-of-a-restore-took-over.md) ran only at a start.

**Fix.** Each envelope has the mark that its sender has heard of the receiver, which ignores it if that is one that it skipped. And a witness checks its ledger before news overwrites it.
If that shows a running server to be abandoned, it keeps the evidence and exits, since even its routes are of the lost history. Its next start refills it.

**Test.** `internal/store`: `TestAServerThatRanThroughARestoreIsRefilledOnceThatIsDeclared`.

**Cost.** One more field in an envelope, which an older release ignores, and one more sync at a start.
