# A kept lock was taken for a turn, and a turn for a kept lock

**Found by** an independent test of shared maps, and an independent record of calls.

**How it showed.** LMDB's users each took and released a `flock` around their open. One's node died, and another overwrote its synced commit, with no error.
The other way round, the holder of a `flock` got `SIGBUS` in its turn if a newcomer's node died. So did a new SQLite connection that joined beside a dead node. One who took turns got `EIO` if the mount learnt of a death between two of them.

**Cause.** One bit in the file's record said both that its users take turns and that no unlock had left stores behind. Any exclusive or second lock counted as a turn.

**Fix.** The record says which locks have been unlocked, and, apart from that, whether an unlock has withheld stores. A lock is a turn only if one like it has been unlocked (`client/turns.go`).
A loss that no finished turn has a part in fails no unlock, and is told at the next sync outside a turn. A newcomer that joins by a shared lock first waits for the node that has the pages, and so is refused its lock and not its page.

**Test.** `TestAnUnlockExcusesNoOtherLockThatIsKept`, `TestATurnOutlastsANewcomerUnlessThatHasWithheldStores`, `TestALossBetweenTurnsFailsOnlyASyncOutsideThem`, `TestWhoeverJoinsBesideADyingNodeIsRefusedItsLock`, `lmdb-opened-under-a-lock-hears-of-lost-stores`, `turn-outlasts-a-newcomers-node`.

**Cost.** Two fields in the inode's record and in its attributes. That newcomer's lock can wait for a fence, though it asked not to wait.
