# A rename overtakes the report of a loss

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** A node lost its link for longer than its patience, but not its lease, and dropped writes. Another node's rename waited for it, and then replaced a good file in 1 to 12 tries of 12. `b081fdbd` does the same. It takes a patience that is shorter than the lease.

**Cause,** from reading. The answer to a hail says that the writer lives, and not that its reports have arrived.

**It is open,** and no fix has been tried. A mount should answer a roll only once its losses are stored. That may also mend [the ending mount](open-an-ending-mounts-half-file-is-renamed.md).

**Test.** `rename-waits-for-the-report-of-a-loss`.
