# An earlier `fallocate` excuses a write that a cut link refused

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** A task synced a header and called `fallocate`. Its next write failed on a node that was cut off, and after the rejoin the half file replaced a good one. `b081fdbd` does the same.

**Cause.** `reportLate` reports at `intent.leftAt`, which `fallocate` does not raise, so the servers take the report for an old one.

**Fix.** The mount raises it with every version that it learns while its lease lasts. It may never learn of another node's tile, so the servers no longer drop a late report whose version is old:
it counts for the bytes that no extent has, unless the file has been emptied. That needs level 2.

**What is left.** A refused overwrite of old bytes is still excused by another node's change that the mount has not seen. A rerun that shortens the file by `ftruncate`, before the rejoin, leaves it incomplete.

**Test.** `TestOnlyAChangeThatMayBeARerunExcusesAWriteThatWasRefusedAfterASync`. Case: `fallocate-excuses-no-write-that-a-cut-link-refused`, also with `BEFORE=other`.
