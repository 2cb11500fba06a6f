# `status` blamed servers that were up

**Found by** us, on [a whole farm](../../runs/hurt-farm.md#what-the-farm-found).

| How it showed | Cause | Fix |
|---|---|---|
| Healing was said to wait for a block server that was down, while that one was catching up. | An arena's last failure is shown for as long as its next try lasts, and a proof of millions of pieces lasts for minutes. | A failure that names a server as down is not shown once that server is up. |
| Sweeps were said to wait for a partition that did not answer, while it served. | Its leader held the call until it had compared its replicas. The caller ran out of time, and then looked for a partition to blame. | The leader says within 10 s that it is still comparing, or recounting. The sweep fails with that, and looks for an absent partition only if it had no answer. |

**What is left.** The sweeps still wait. A partition that is too busy to answer a read within a second can still be called silent by other jobs.

**Tests.** `TestAServerThatIsBackIsNotSaidToBeDownWhileItsProofLasts` and `TestAPartitionThatIsNotReadyForASweepIsNotSaidToBeSilent`. The second has a fake leader, since hashing takes no time in the simulation, so no test shows the real leader's answer. The farm was not run again.
