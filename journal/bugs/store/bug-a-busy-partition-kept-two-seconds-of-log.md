# A busy partition kept two seconds of log

**Found by** reading, as a lead from the work on the busiest leader. It was not shown on real processes.

**Cause.** For a follower that is down or paused, each partition kept an equal share of half of `--memory`. That is 32 MiB by default, so a short pause of a follower of one busy partition forced a whole snapshot.

**Fix.** A log is cut to its share only while all the logs together exceed theirs. One busy partition of 16 so keeps 16 times as much, and the bound on the disk is as before. Nothing is gained if all are equally busy.

**Test.** `TestABusyPartitionKeepsTheLogThatIdleOnesLeaveUnused`.
