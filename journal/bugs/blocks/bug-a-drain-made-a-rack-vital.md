# A drain made a rack vital

**Found by** an independent test of the fixes for growth, renumbering and notes.

**How it showed.** Five metadata servers were in three racks, and one was drained. The loss of one rack then stopped every partition.

**Cause.** The drain left four replicas, of which two were in that rack. Only growth asked whether a change made a failure domain vital.

**Fix.** A drain asks too, and lowers the number of replicas further where that helps, but never below the number that the filesystem was made with.

**Test.** `TestADrainLeavesNoRackWithHalfOfTheReplicas` and `drain-makes-no-rack-vital`.

**Cost.** Three copies of the metadata where there were four. Both outlast one server.
