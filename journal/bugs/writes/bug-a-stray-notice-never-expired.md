# A stray notice of a truncation never expired

**Found by** an independent test of [the fix for concurrent truncations](bug-concurrent-truncations-gave-estale.md), which caused it.

**How it showed.** On a mount in its own PID namespace, a program asked once for a file's capabilities. The file was then written with `O_DSYNC`, or given to an owner, a few times a second.
Ten seconds later a failed `io_submit` still cut off another node's closed bytes.

**Cause.** The kernel asks for capabilities before each of those calls, and each took the oldest notice. So the stray one was swapped for a fresh one for ever. Calls that came back to back also stopped its clock.

**Fix.** In `mount/rollbacks.go`, a write through the kernel's pages or an allocation ends every notice, as it did before. A `chown` takes the newest. Only eight requests other than truncations can stop a notice's clock.

**Test.** `internal/mount`: `TestLaterCallsDoNotRenewALookAtCapabilities`. Case: `stray-notice-expires-beside-writes-own-pid-ns`.

**Cost.** An unseen `ftruncate` that waits behind such a write or allocation can give `ESTALE`, as [one that follows it](../locks/open-truncations-and-locks-of-unseen-callers.md) can. So can one that waits for over a second behind more than eight other calls.
