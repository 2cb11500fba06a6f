# A dead mount's empty file replaced a good one

**Found by** an independent test of the marks of lost writes.

**How it showed.** A shell runs `echo new >tmp`, and its mount is killed or cut off before the close, whose error the shell ignores. Another node runs `mv tmp current`. Both exit with 0, and `current` is empty.

**Cause.** Only the writer's mount could mark the file, and it was gone.

**Fix.** A create for writing notes its epoch in the new inode, and the first change of its bytes clears that. Neither takes a commit of its own. A mount that closes or syncs the file unwritten says so (`LeaveEmpty`).
When another epoch moves such a file over one that has bytes, the server first takes a census. If the maker answers, the move goes ahead. If it has been fenced, the move gets `EIO`, once.

The servers cannot tell a task that died with its node from one that went on regardless. So they refuse only the move that is harmful after both. Refusing more would stop the rotation of a dead node's logs, and moving a failed task's directory aside.
A file of which a part was published, or one that was emptied and not made, could therefore still be moved, [until a later fix](bug-a-dead-mounts-half-file-replaced-a-good-one.md).

**Test.** `client`: `TestAFileReplacesAnotherOnlyIfItsWriterFinishedOrLives`. The cases `killed-mounts-empty-file-replaces-nothing` and `-by-other-ways`: an independent test of the first form got past it by an exchange, and by an `ftruncate` to nothing.

**Cost.** A file that stays empty takes one more commit, in the background. Such a move waits for a census, which takes a lease if some mount has died. A new last field in the inode, and a new call.
