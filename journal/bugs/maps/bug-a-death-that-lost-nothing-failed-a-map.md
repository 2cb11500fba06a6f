# A death that lost nothing failed a map's other users

**Found by** an independent record of calls under faults.

**How it showed.** A node that had synced all its stores to a shared map died seconds later. On healthy nodes `msync` and locks gave `EIO`, and SQLite got `SIGBUS`.
A reader under one shared `flock` got `SIGBUS` in the middle of its turn.

**Cause.** The last node to touch a map kept its pages until another wanted them. So at any moment some node had them, and its death had to count as a loss. One shared lock was taken for a lock that is only kept, as LMDB's is.

**Fix.** A mount gives the pages and the delegation back before a sync or an unlock returns.
This is done only for up to 256 loaded pages, if another node has wanted the file within five minutes, and if no unseen read can be landing in the map.

Our first form, `682c5c62`, lacked that last condition, and also gave the pages back 10 ms after a touch. An independent test then lost 49 of 200 reads by io_uring with no fault, and had full disks kill a map's only user. The timer is gone, so the death of a node that has only looked still fails the others.

The holder of one shared lock gets its pages if it has unlocked before. Its sync or unlock still fails, since it may be keeping this one.
[Some errors must stay](../../decisions/deaths-that-a-map-must-hear-of.md).

**Test.** `vfs/testdata/hand-back.txt`, `death-after-a-sync-fails-no-map`, `reader-finishes-its-shared-turn`, `read-into-a-map-survives-an-earlier-look`, `map-outlasts-full-disks-after-an-earlier-look`.

**Cost.** The next touch of such a map takes a commit and loads its page again, even if no other node has come between. A release with nothing to publish takes one more.
