# A repair left the losses of snapshots unnamed

**Found by** a tester, a model, with real servers, and the model that fixed it.

**How it showed.** A piece was put together from its parts after a salvage. The snapshot's file then gave `EIO`, the repair did not name it, and the next fsck exited with 4.

**Cause.** The tree was not checked again after the repairs of pieces. Beside that, lost history was never listed; a report had one path for each inode, so the live file hid its versions; a piece that a truncation had hidden was excused though a snapshot showed it; and nothing named a snapshot that one partition had lost.

**Fix.** The tree is checked again if a piece was mended. A finding has the path of each earlier version, and a report lists those by path. A row of history that was given up, and a snapshot that some partition lacks, are known losses in every later check.

**Test.** `repair-after-a-salvage-leaves-no-lost-history`, `TestRepairNamesASnapshotsFileWhosePieceWasSplitSinceTheSalvagedCopy`, `TestRepairNamesEachVersionOfAFileThatHasALostPiece`, `TestRepairNamesASnapshotsFileWhoseLostPieceATruncationHasHidden`, `TestRepairNamesASnapshotThatASalvagedSetHasLost`.

**Cost.** One more reading of the tree in such a repair.

**Considered.** To list an unchanged file under every snapshot. With 48 snapshots that would push live files out of a list of 10,000, so each version is listed once.
