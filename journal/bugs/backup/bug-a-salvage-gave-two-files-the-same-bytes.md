# After a salvage, fsck gave two files the same bytes

**Found by** an independent test of [the search for moved pieces](bug-a-salvage-from-a-backup-lost-moved-files.md), which brought the bug in.

**How it showed.** Files of zeros, of 1 MiB and a byte or two less, were repacked after a backup. The backup was salvaged, fsck ended clean, and every file read well.
After one more repack a file gave `EIO` for good.

**Cause.** A long piece is known by its checksums alone, so zeros match wherever there are enough of them, even in or across the copies of other pieces.
The search looked for overlaps only among pieces with the same content. Two of different lengths got the same offset, and the second one's row replaced the first's in the reverse map.

**Fix.** The search records every byte that it gives away, whether found by a note or by checksums, and gives none twice (`reclaim/search.go`).
A piece whose only matches overlap what is taken is read from one of them and written again.

**Test.** `reclaim`: `TestASearchGivesNoTwoPiecesTheSameBytes`. Case: `salvaged-flat-files-share-no-bytes`, also with `SHAPE=bands` and `THEN=rm`.

**Cost.** Such a piece takes new room during the repair.
