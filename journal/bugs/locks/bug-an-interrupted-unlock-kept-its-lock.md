# An interrupted unlock kept its lock

**Found by** an independent test of the mount.

**How it showed.** A daemon unlocked a file while its writes waited for the block servers, and handled a `SIGHUP`. The unlock gave `EIO`. The writes were published, but other nodes stayed locked out until it closed the file.

**Cause.** An unlock publishes first. Only its last step, the call to the servers, went on after an interruption.

**Fix.** All of it goes on, in the same order (`unlock` in `client/lockers.go`). The owner's next lock of that file waits for it, and so cannot be undone by it.

**Test.** `internal/client`: `TestAnInterruptedUnlockGoesOnAndUndoesNoLaterLock`. Case: `interrupted-unlock-goes-on`.

**Cost.** An unlock that is interrupted in its last step is sent twice.
