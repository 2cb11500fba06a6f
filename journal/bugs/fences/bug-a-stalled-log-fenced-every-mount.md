# A stalled log output had every mount fenced

**Found by** an independent test of the servers.

**How it showed.** The disk behind the metadata servers' standard error hung for 20 s, and a block server died. Every mount was fenced.

**Cause.** The leader logged the death under a lock that renewals need, and went on counting silence.

**Fix.** Every node logs through a queue, and waits 100 ms at most for a line, and not at all behind an overdue one. That also covers the lines in the Raft loop, and those between the steps of a fence. A tick of silence now waits for the same lock as a renewal.

**Test.** `cmd/paddock`: `TestAStalledLogHoldsUpNobodyAndCountsWhatItDrops`. Case: `leaders-stalled-log-output-fences-nobody`.

**Cost.** A stalled log drops what comes after 4,096 lines, and says how many.
