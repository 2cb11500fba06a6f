# A dead server kept an empty disk from being refilled from a third copy

**Found by** an independent test of the servers.

**How it showed.** With three copies, one server dead and another on an empty disk, the data stayed on one disk for as long as the dead one was away.

**Cause.** Catching up gave up before it merged if any listed server was down.

**Fix.** It merges from those that are up, and only withholds the verdict.

**Test.** `sim`: `TestAnEmptyDiskIsRefilledWhileAThirdCopyIsDown`. Case: `third-copy-refills-an-empty-disk`.

**Cost.** Each pass of the healer compares those copies' ranges again until the dead server is back or removed.
