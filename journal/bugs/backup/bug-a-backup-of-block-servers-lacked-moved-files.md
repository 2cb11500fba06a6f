# A backup that copied the block servers first lost the files that compaction had moved

**Found by** an independent test of the operator's tools.

**How it showed.** The block servers' disks were copied, compaction ran, and the metadata servers' were copied. After the restore, 600 of 600 files that nobody had changed gave `EIO`.

**Cause.** The metadata named copies that the backup lacked. The originals were there, but [the note of their places](bug-a-salvage-from-a-backup-lost-moved-files.md) was at the end of the copies.
They looked like orphans, and were freed as soon as the servers had started.

**Fix.** It has two halves.

- A move adds the old place to the piece's row in the reverse map. For a piece that is lost, fsck reads those places, works out what the moves would have made of the bytes,
  and gives them to the file if that matches its checksums. They stay where they are (`check/moved.go`). Since the place is known, one checksum is as good as in any read.
- The compactor records which arena it moves pieces into. Neither orphans nor dead pieces are freed in the arena that they left while a moved piece there, or further on, is on no server that answers (`reclaim/originals.go`).
  This needs nobody to know that there has been a restore, so the servers may start in any order, and their disks be of different ages.

A piece that an earlier release moved, or that fsck itself wrote again, has no origins, and is still lost in such a restore.

**Test.** `sim`: `TestRepairFindsTheOriginalsOfWhatWasMovedSinceTheBlockServersBackup`, `TestRepairFindsAnOriginalThatOnlyTheOldestDiskOfABackupHas`,
`TestAnOriginalThatIsStillListedAsDeadIsKeptWhileItsCopyIsMissing`, `TestAMovedPieceThatIsGivenUpForLostKeepsNoSpace`. Case: `backup-disk-by-disk-keeps-old-files`.

**Cost.** One byte in each row of the reverse map, and 16 for each of a piece's last eight moves, in a sixth field that an earlier release ignores and drops. Two messages have a new last field.
One counter for each pair of arenas that compaction moves between, for 30 days. Each batch of discards looks for those counters. If there are any, it asks the servers of the destinations whether they have restarted,
and if so reads their reverse maps. Space in a compacted arena waits while every copy of a destination is down, and after a real loss there until `fsck --repair` has run or the file is deleted.
