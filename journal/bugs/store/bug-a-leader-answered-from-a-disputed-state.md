# A leader went on answering after replicas were seen to differ

**Found by** reading. The manual listed it.

**How it showed.** With one of three servers down, a row was changed in the leader's state. The comparison logged that no majority said which was right, and the leader went on giving that row.

**Cause.** Only sweeps and checks heeded that verdict.

**Fix.** The leader answers no read of that partition until a majority agrees. Each refusal asks for another comparison, so service returns soon after the missing server.

**Test.** `TestALeaderGivesNoDamagedRowOnceReplicasAreSeenToDiffer`.

**Cost.** The partition stops even if the damaged replica is the follower. With two replicas, or a server that is gone for good, that lasts until a salvage.

**What is left.** Nothing shows such damage before the next comparison, which may be a minute away or more. A new leader answers for the 10 s until its first.
