# An unseen holder read past its lost lock

**Found by** an independent test of the mount.

**How it showed.** On a mount in its own PID namespace, a process lost its lock to a fence, opened the file again, and read the next holder's half-done work.

**Cause.** Such a mount cannot tell the holder from other callers, and so let them all read.

**Fix.** It refuses them all, if the file has changed since the lock was last known to be held, as it already refused all their changes (`MayRead` and `MayLoad` in `client/lostlocks.go`).

**Test.** `TestALostLockBarsANewDescriptorOnAMountThatCannotSeeItsHolder`, and `cases/lost-lock-bars-a-new-descriptor-own-pid-ns`.

**Cost.** On such a mount, bystanders get `EIO` from that one file, or `SIGBUS` from a map of it, until the old holder unlocks, closes or ends.
