# A stalled leader went on renewing leases, and its successor fenced every mount

**Found by** an independent test of the servers.

**How it showed.** The leader's read of its old log stalled for 20 s. The others elected a new one, which fenced every idle mount.

**Cause.** The read was in the Raft loop, so the old leader never heard that it was deposed. Renewals did not ask the store, so the mounts never looked for another.

**Fix.** A leader refuses renewals, and the reports of held mounts, once the store has not confirmed it for a tenth of a lease. Raft's library reads old entries within its step, so that read is still in the loop, and still costs an election.

**Test.** `lease`: `TestALeaderThatTheStoreDoesNotConfirmSendsMountsElsewhere`. Case: `leaders-stalled-read-fences-nobody`.

**Cost.** Mounts repeat their renewals while the store takes over a tenth of a lease to answer. No silence counts meanwhile.
