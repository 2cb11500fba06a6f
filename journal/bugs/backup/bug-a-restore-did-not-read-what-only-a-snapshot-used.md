# A restore did not read bytes that only a snapshot used

**Found by** a tester, a model, with real servers.

**How it showed.** Half of a file was overwritten after a snapshot, and the old half rotted in the backup. The restore exited with 0, and the snapshot's file gave `EIO`.

**Cause.** It read only the part of a piece that a live extent covered.

**Fix.** It reads whole pieces, as fsck and proofs do.

**Test.** `restore-reads-what-only-a-snapshot-has`, `TestARestoreReadsTheBytesOfALivePieceThatOnlyASnapshotUses`.
