# A fence silenced a failed write that followed a sync

**Found by** a tester, a model, on real mounts.

**How it showed.** A task synced its first part, and its node was cut off. The next write gave `EIO`, and the node was fenced. After it had rejoined, the file replaced a good one with 5,000 bytes of 205,000.

**Cause.** A sync removes the intent, so the fence had none to break. The mount's report of the loss ended with its epoch.

**Fix.** The mount keeps each loss that no intent covers until a report of it has an answer, and its next epoch sends those that are left (`client/intent_refused.go`). A write that the fence itself refuses counts too.
The mount's own renames wait for them, and the rejoin waits for up to a second.

A fenced node must not spoil its successor's work. So such a report counts only if the file still has the last version that the mount saw before its fence. The servers need no change for that.

| Option | Why not |
|---|---|
| Keep the intent past a sync while the descriptor is open | The manual says that a synced file can be moved after its node's death. |
| Count the late report unless the file has been emptied | It would make a finished rerun in place incomplete, long after it had been checked and moved. |

**Test.** `TestTheNextEpochReportsAWriteThatWasRefusedAfterASync`. Case: `write-that-a-cut-link-refused-fails-its-file`.

**Cost.** A plain create, write and close make no more calls.

**What is left.** Until the rejoin, the servers have received exactly what they would have from a node that synced and died, whose file must be movable. So another node can rename it then.
[A restart](bug-a-restart-forgot-a-refused-write.md) and [other changes](bug-fallocate-excused-a-refused-write.md) were mended later.
