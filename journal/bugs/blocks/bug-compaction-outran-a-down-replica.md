# A salvage lost old files that compaction had moved

## Found by

Reading the code, for other ways in which a salvage loses more than the last moments.

## How it showed

In simulation: while one metadata server was down, compaction moved an old file and discarded its old place. After a salvage from that server the file gave `EIO`.

## Cause

Compaction changes files that no user has touched, and ran while a replica could not hear of it.

## Fix

Background compaction waits while any metadata server is down or catching up. An independent test of that found `ENOSPC` on a nearly empty filesystem beside one dead metadata server, so it waits only while each server of the arena has more room free than used, and over 4 GiB. A repack, which an operator asks for, does not. A salvage from a backup [needed more](../backup/bug-a-salvage-from-a-backup-lost-moved-files.md).

## Test

`TestCompactionMovesNoOldFileBehindTheBackOfAReplicaThatIsDown` and `TestCompactionGoesOnBesideADownReplicaOnceRoomIsShort` in `internal/sim`. Cases: `compacted-files-survive-a-salvage`, `room-returns-beside-a-dead-metadata-server`, `room-returns-on-unequal-servers`.

## Cost

Scattered space does not come back until that server has returned or been replaced, or room is short. From then on [moves leave notes](../backup/bug-a-salvage-could-not-find-moved-pieces.md). Whole dead pieces are discarded as before.
