# A shell wrote on after it had lost its lock

**Found by** an independent test of what the manual admitted.

**How it showed.** After `exec 9>lock; flock 9`, a fence and a rejoin or a restart, the script replaced the next holder's synced file. So did a job under `flock` whose mount came back with a fresh `/run`.

**Cause.** Only the taker and its children were barred, and `flock 9` exits at once. The notes of takers were the only memory across a restart.

**Fix.** At a rejoin or a start, the mount looks in `/proc` for who has the lock's file open (`mount/heirs.go`). That is before any new task can have locked it there.
A mount that finds no directory of notes bars whoever has a file open on a dead mount. To keep the notes outside the container was rejected: a mount should write nowhere that it was not given.

**Test.** `mount`: `TestALostLockBarsTheShellThatInheritedIt`. Cases: `lost-shell-lock-bars-writes`, `lost-lock-bars-writes-after-a-container-restart`.

**Cost.** One pass over all descriptors at such a rejoin or start. A process that merely has the file open is barred too, until it closes it. Heirs that the mount may not trace are not found.
