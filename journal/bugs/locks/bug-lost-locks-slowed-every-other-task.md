# Lost locks slowed every other task

**Found by** an independent test of rejoins.

**How it showed.** Beside an idle task that had lost 10,000 locks, each change by another task took seconds.

**Cause.** Each change walked its caller's ancestors in `/proc` once for every lost lock.

**Fix.** It asks once for each process that lost any.

**Test.** `client`: `TestAChangeAsksOnceAboutAProcessThatLostManyLocks`. Case: `lost-locks-stall-no-other-task`.

**Cost.** None.
