# An open file's lock outlasted its close

**Found by** an independent test of the mount, in which `F_OFD_SETLK` gave a false `EAGAIN` once in a hundred calls.

**How it showed.** A file was locked with `F_OFD_SETLK` and closed. A lock that was asked for straight afterwards was nearly always refused, and `F_GETLK` showed the old one.

**Cause.** Such a lock goes with the file's last close, which the kernel tells of only after `close` has returned. Only `flock` allowed for that.

**Fix.** The holder's mount reads the kind of lock in `/proc`, and sets the top bit of the owner's number. A call that meets such a lock waits 100 ms for it to go, as a `flock` does.
No call waits for a process's lock, which SQLite meets all the time. [An unseen holder's is not marked](open-truncations-and-locks-of-unseen-callers.md).

At first `F_GETLK` [still gave the closed lock](bug-getlk-named-a-closed-lock.md) if a process's lock was in the range too.

**Test.** `internal/client`: `TestOnlyAnOpenFilesLockIsAwaitedForAMoment`. Case: `close-frees-an-open-files-lock`.

**Cost.** A refused `F_SETLK` makes one more call, to see what is in its way. It and `F_GETLK` take 100 ms if that is an open file's lock which stays. Servers and older mounts give an owner's number no meaning, so no format changes.
