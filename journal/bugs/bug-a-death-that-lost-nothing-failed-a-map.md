# A death that lost nothing failed a map's other users

**Found by** an independent record of calls under faults.

**How it showed.** A node that had synced all its stores, or had only looked at a shared map, died seconds later. On healthy nodes `msync` and locks gave `EIO`, and SQLite got `SIGBUS`.
A reader under one shared `flock` got `SIGBUS` in the middle of its turn.

**Cause.** The last node to touch a map kept its pages until another wanted them. So at any moment some node had them, and its death had to count as a loss. One shared lock was taken for a lock that is only kept, as LMDB's is.

**Fix.** A mount gives the pages and the delegation back before a sync or an unlock returns, and 10 ms after a touch under no lock. That pause doubles, up to a second, for a map that is in constant use. It hides no race: a death within it is still told.
This is done only for up to 256 loaded pages, and if another node has wanted the file within five minutes. Otherwise a program on one node would pay for it, and its unseen direct reads into the map would be at risk.
It does not happen by itself under a lock that is only kept, since that would publish LMDB's mutex while it is held.

The holder of one shared lock gets its pages if it has unlocked before. Its sync or unlock still fails, since it may be keeping this one.
[Some errors must stay](../deaths-that-a-map-must-hear-of.md).

**Test.** `vfs/testdata/hand-back.txt`, `death-after-a-sync-fails-no-map`, `reader-finishes-its-shared-turn`.

**Cost.** The next touch of such a map takes a commit and loads its page again, even if no other node has come between. A release with nothing to publish takes one more.
