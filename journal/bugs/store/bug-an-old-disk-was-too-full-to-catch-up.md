# An old disk was too full to catch up

**Found by** an independent test of the servers.

**How it showed.** A block server came back on an older copy of its disk, filled up, and stayed in `catching_up` for good.

**Cause.** The arenas that had been deleted or moved since were taken from it only after every merge had succeeded, and the merges needed their room.

**Fix.** If a merge lacks room, the pass dismisses the server's strays all the same, by the usual proofs. The server counts as caught up no sooner.

**Test.** `reclaim`: `TestAnOldDiskGivesUpDeletedArenasToMakeRoomForLiveOnes`. Case: `old-disk-catches-up-after-turnover`.

**Cost.** A server that is truly too small has its copies listed at each pass.
