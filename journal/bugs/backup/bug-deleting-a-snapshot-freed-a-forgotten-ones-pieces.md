# To delete one snapshot freed the pieces of another that partition 0 had lost

**Found by** the model that fixed the tester's finds, by reading the code around them.

**How it showed.** In the simulation, fsck found lost history some time after a clean repair.

**Cause.** A deletion gave every partition the newest snapshot that partition 0 listed. If that was none, a partition that still listed one stopped keeping its pieces.

**Fix.** Each partition's head comes from its own list.

**Test.** `TestASnapshotThatPartitionZeroHasLostKeepsItsPiecesUntilItIsDeleted`.

**Cost.** A deletion reads one more key in each partition.
