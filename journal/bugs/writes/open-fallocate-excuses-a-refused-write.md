# An earlier `fallocate` excuses a write that a cut link refused

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** A task synced a header and called `fallocate`. Its next write failed on a node that was cut off, and after the rejoin the half file replaced a good one. `b081fdbd` does the same.

**Cause,** from reading. `reportLate` reports at `intent.leftAt`, which `fallocate` does not raise, so the servers take the report for an old one.

**It is open,** and no fix has been tried. Raise it with every version that the mount learns before the loss.

**Test.** `fallocate-excuses-no-write-that-a-cut-link-refused`.
