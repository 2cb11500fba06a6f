# Concurrent truncations gave ESTALE

**Found by** an independent test of the mount.

**How it showed.** On a mount in its own PID namespace, threads called `ftruncate` on a file that another node was resizing too. One call in twenty gave `ESTALE`.

**Cause.** A program's truncation is [told from the kernel's own](bug-a-failed-asynchronous-write-truncated-the-file.md) by the request for `security.capability` that comes before it.
The kernel asks before it takes the file's lock, so several callers can have asked. The mount kept one note, which the first `SETATTR` cleared, even if that was a `chmod`.

**Fix.** `mount/rollbacks.go` keeps a notice for each asking, and a request takes only one. A notice's second starts with the answer, and does not run while another truncation holds the lock.
[One cause is left](../locks/open-truncations-and-locks-of-unseen-callers.md).

**Test.** `internal/mount`: `TestTruncationsThatWaitForEachOtherAreNotTakenForRollbacks`. Case: `concurrent-truncations-give-no-errors-own-pid-ns`.

**Cost.** An unseen `getcap`'s notice is no longer cleared by the next truncation. It is handed on while truncations of that file follow each other within a second, which widens `failed-write-truncates-nothing-beside-getcap-own-pid-ns` by as much. [Other calls do not hand it on](bug-a-stray-notice-never-expired.md).
