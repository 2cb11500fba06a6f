# A node's death killed the healthy users of a map

**Found by** an independent record of calls under faults. It came with the fix of [a map that went back in time](../maps/bug-a-shared-map-went-back-in-time.md).

**How it showed.** After one node died, SQLite got `SIGBUS` on the others, and a counter under `flock` got `EIO`. A file that had once been mapped refused locks after the death of a node that had only set its size.

**Cause.** An unlock did not publish stores, so the next holder might be given an old page, and only a fault was left to refuse. The record did not say whether the delegation's holder had a map.

**Fix.** An unlock publishes the stores, and first the writes that they may tell of. It notes in the record that it has. After a death the holders of such a file's locks get their pages, and finish their turns.
They are still stopped at their next lock, since SQLite ignores a failed unlock, and has then confirmed a commit that its index lacks. Their exclusive locks of files that they have kept locked from before fail too, or the last connection would delete the log.
Each exclusive delegation now says whether its holder has a map. That needs no order among answers: the mount goes only by what it has itself said. A read-only map's syncs now hear of a loss.

To bar the holder's writes instead would not do: SQLite closes the index, which ends the bar, before it deletes the log.
`SIGBUS` is left for LMDB, whose turns make no call, and for a turn that began after an unlock that could not publish.

**Test.** `TestTheNextHolderFinishesItsTurnAndIsStoppedAtItsNextLock`, `TestTheDeathOfAWriterWithoutAMapTearsNothing`, `TestAReadOnlyMapHearsOfLostStores`, `once-mapped-file-can-be-locked-after-a-death`.

**Cost.** An unlock or a shared lock of a mapped file compares its loaded pages, and publishes if there were stores. So SQLite publishes its log at each commit, whatever `synchronous` says.
Two fields in the inode's record, and three in messages. Where a file's users take turns by locks, nobody else is told of an unsynced store that a dead node made under no lock.
