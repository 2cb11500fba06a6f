# A lock that gave EIO stayed held

**Found by** reading the code.

**How it showed.** The servers granted a lock, and their answer was lost for longer than the mount's patience. The call gave `EIO`, and yet no other node could get the lock until the caller closed the file.

**Cause.** Nothing undid a lock whose answer came late, or after which the file's attributes could not be read. Its owner had been told that it had none.

**Fix.** The mount takes such a lock back, for as long as that takes, and before the owner's next change to its locks (`client/failedlocks.go`). It knows which bytes the owner held, and how, and leaves those as they were.

**Test.** `TestALockThatFailedLeavesItsOwnersLocksAsTheyWere`, and `cases/locks/lock-that-gave-eio-is-not-left-held`.

**Cost.** One owner's threads now take turns for the reading of the attributes too.
