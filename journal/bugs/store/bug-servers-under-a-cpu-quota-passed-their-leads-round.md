# Equal servers under a CPU quota passed their leads round

**Found by** a tester, a model, on real processes. `b081fdbd` has it too.

**How it showed.** Three servers had the same cgroup quota, of under a tenth of their machine. Whichever led the busy partition called itself slow, and the leads moved 7 times in 40 s.

**Cause.** A wait for a processor was put down to the server's own work only if it used over a tenth of the machine, which the quota never allowed.

**Fix.** A reading has the quota, and how much of it was used. A server that uses over half of its quota is not slow, unless most others have twice as much or no limit. The leads then did not move, in one run.

**Siblings.** Block servers use the same readings. A cpuset was already counted.

**Tests.** `TestOnlyAServerThatKeepsStandingOutIsSlow`, `TestTheQuotaIsTheLeastOfAProcessesControlGroups` and `leader-at-its-cpu-limit-keeps-its-lead`.
