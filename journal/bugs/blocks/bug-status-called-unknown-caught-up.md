# With no leader, `status` said that nobody was catching up

**Found by** an independent test of the operator's tools.

**How it showed.** The metadata servers stalled for 4 s while a block server refilled. The runbook's loop saw `catching_up: []`, the operator
replaced the next disk, and 34 of 40 files were lost.

**Cause.** Only partition 0's leader knows about block servers. When it did not answer they were left out, and "unknown" printed as an empty list.

**Fix.** Without that answer, every block server of `cluster.json` is listed.

**Test.** `cmd/paddock`: `TestStatusCallsNoBlockServerCaughtUpUnlessTheLeaderHasSaidSo`. Case: `catching-up-is-true-without-a-leader`.

**Cost.** None.
