# Reads formed a convoy on the leader's mutex

**Found by** the run of the whole farm at the last release, and traced by a tester, a model, on five metadata servers with 800 mounts.

**How it showed.** One leader stopped at 9,100 commits a second with idle cores, which held the farm to a quarter of its target. A leader at its limit also freed only a small part of what was deleted.

**Cause.** Every read of a key took the mutex that admission needs. In the trace, 83% of the calls' waiting was for those two.

**Fix.** A read locks only its key's shard, or nothing (`8b4980d2`). The turns at admission were a second convoy, which `89a1da19` ended. [The decision](../../decisions/reads-without-the-mutex.md) has each change's gain, and its tests.

**Test.** `compare/busy-leader` went from about 16,400 commits a second to 28,800, and from freeing 300 to 670 inodes a second to over 7,000. No step of the checks measures that rate.

**What is left.** The farm's target is [still missed](../../../docs/scale.md#the-main-job-on-a-whole-farm).
