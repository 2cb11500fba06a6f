# A repair of older block disks wrote bad records for a snapshot's files

**Found by** a tester, a model, with real servers.

**How it showed.** The repair found every piece, and the next fsck exited with 4 and called the snapshot's files lost.

**Cause.** A holder's extent covers its whole piece, with the notes of its moves. The repair gave it the original, which has no notes, and kept its length.

**Fix.** The extent, the holder's size and the reverse map are cut to the new piece.

**Test.** `repair-of-older-block-disks-spoils-no-snapshots-record`, `TestRepairGivesASnapshotTheOriginalsOfWhatWasMovedSinceTheBlockServersBackup`.
