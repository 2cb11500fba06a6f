# Two moves refused each other in step

**Found by** CI at `551c6c7`: seed 38 of the simulation's `rollbacks`. That seed fails about 6 runs in 10, and did at `252704b` too.

**How it showed.** With no fault, two mounts each moved a directory across the same three partitions. Both took over a second, and one ran out of its patience of 1.5 s.

**Cause.** A trace showed each transaction prepare a part that refused the other, abort, and start again at the same moment. A ticket ends that, but it came after three
such rounds of 0.12 s. By then [the attempt's deadline](../writes/bug-a-failed-change-went-on-waiting-at-its-server.md) had passed, and the next attempt began without one.

**Fix.** A transaction that changes things and spans partitions takes its ticket at its first loss. The seed then held in 200 runs of 200.

**Test.** `store`: `TestTwoTransactionsThatRefuseEachOtherSoonTakeTurns`, and that seed in `make sim`.

**Cost.** More transactions claim their keys, and others wait behind them. If such a one's server dies, that wait is a second.
