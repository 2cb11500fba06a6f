# A snapshot counted bytes that the trash had

**Found by** a tester at `b081fdbd`, with `oldest-snapshot-frees-what-it-holds`.

**How it showed.** A file was saved again with `O_TRUNC` under a trash policy. The list said that the only snapshot held 32 MiB, and to delete it freed none.

**Cause.** The truncation moves the extents to a new file in the trash. History counted each as it left the old file.

**Fix.** Such a row is marked as moved, and is not counted. It counts once no live file has the piece and it is among the piece's newest rows. That is looked at when the piece passes to its holder, and when pruning drops another file's last row of it. The mark is a new field, so it is set only at level 2.

**Siblings.** A file that was restored from the trash, seen by a later snapshot and then deleted was counted in both snapshots. The same rule covers it.

**Test.** `TestASnapshotHoldsTruncatedBytesOnlyOnceNoFileOrLaterSnapshotHasThem`.
