# A runaway node filled the queue for a leader's mutex

**Found by** CI at `8049d3f`, in `TestARunawayNodeCostsOthersNoLeaseAndNoError`.

**How it showed.** In 8 s the runaway had 944 answers, and the other mounts published nothing.

**Cause.** We found two. A server that is short of processors is slow to hand a mutex on. Its stacks showed about 900 of the runaway's calls queueing for the
mutexes of the leader and its term, and each call of another node waited behind them all, several times over. And the test ran the runaway's 3000 goroutines in the process of the
writers whose progress it measured: see [the changed tests](../../fault-tests.md#changed). We cannot tell how much each added to that run, and could not make the old test fail in the same way.

**Fix.** `wire.Turns` lets only one call of each connection queue for those mutexes. The rest wait their turn behind it.

**Test.** `internal/wire`: `TestAFloodOfCallsTakesOnePlaceInTheQueueForAMutex`. With the runaway in a process of its own, on eight crowded processors, the others published 3 to 13 files
before, and 11 or 12 after. Without a runaway they published 34. On a less busy machine it was 109 before, and 456 after, in one run each.

**Cost.** A second mutex for a call that finds the first one taken. Connections whose numbers differ by a multiple of 64 share a turn.
