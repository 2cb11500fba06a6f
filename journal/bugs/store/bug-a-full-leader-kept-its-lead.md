# A full leader kept its lead

## Found by

An independent test of the store.

## How it showed

Something else took the last byte of one metadata server's disk. After a few megabytes of deletes its partitions stood still, with two healthy servers beside it.

## Cause

The applier waited for a flush that had no room, and Raft commits only 4 MiB ahead of it. The log went on syncing into files that it reuses, and only the log's syncs were watched.

## Fix

A server counts as unwell, and hands over its leads, while an applier has been at one batch for over 10 s.

## Test

`TestALeaderWithRoomForItsLogAloneHandsOver` in `store`, and the case `quite-full-leader-gives-way`.

## Cost

A server whose state stalls for 10 s under load also hands over its leads, and gets them back after its probation.
