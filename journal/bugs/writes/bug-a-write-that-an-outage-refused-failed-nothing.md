# A write that an outage refused did not fail its file

**Found by** an independent recorder of calls, twice in one run, and then by a script.

**How it showed.** A task synced a file, and its next write gave `EIO` in an outage. It ignored that. Its later write, its close and its rename succeeded, and a file without its middle replaced a good one.

**Cause.** A write that failed before any of its bytes were taken left the draft as it was. That is right for `ENOSPC` or `EDQUOT`, but not for a wait that has outlasted the patience.

**Fix.** Such a write fails the draft, and is reported as a loss of its own span (`client/intent_refused.go`). That covers its waits for the intent, a quota, room, a running program and a delegation.
A write whose process is killed still fails nobody else.

**Test.** `TestAWriteThatAnOutageRefusesFailsItsFile`. Case: `write-that-an-outage-refused-fails-its-file`.

**Cost.** The file's other writers on that node get `EIO` too, as after any loss.

That left two gaps: [later writes](bug-a-rewritten-header-excused-a-refused-body.md), and [a mount that is then fenced](bug-a-fence-silenced-a-write-that-followed-a-sync.md).
