# A rename in a changing directory waited for a paused passer-by

**Found by** a run of all the cases.

**How it showed.** A rename took 3.7 s beside a paused mount whose paths had only led through that directory. It took 0.06 s at `0d7faa3`.

**Cause.** `82f1766b` let a mount take a directory's times after 32 checks and 0.1 s of quiet. That was meant for a directory of inputs in which one had been replaced, but it also took those of a directory that was still being filled.

**Fix.** The mount does so only if it had held those times for over a second when they were last recalled. The rename takes 0.04 s.

**Tests.** `client`: `TestADirectoryIsLentSoonAfterAChangeOnlyIfItLayStillBefore`. Case: `lent-name-goes-beside-a-held-lock`.

**Cost.** A mount that comes to a directory just after a change, or whose inputs there are replaced twice in a second, pays two requests at each step until it has lain still for a few seconds. We did not measure that.

**A sibling that is left.** If the directory has lain still for 8 s, the rename takes 3.7 s, as it did at `0d7faa3`. That is [the wait for a dead reader](../../decisions/dead-readers.md).
