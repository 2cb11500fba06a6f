# A failed asynchronous write truncated the file

**Found by** an independent test of the mount.

**How it showed.** One node had a file open, and another wrote to it, synced and closed. A write by `io_submit` on the first then failed, at a bad buffer or a handled `SIGTERM`.
The other node's bytes were gone.

**Cause.** After such a failure the kernel truncates the file to the size that it holds. Its request is the same as an `ftruncate`'s, and the size was out of date.

**Fix.** `mount/rollbacks.go`. A truncation through a handle is taken for the kernel's own if its caller is seen to be in a write. If the call is not seen, as with io_uring or
from another PID namespace, it is a program's if the same caller has just asked for `security.capability`, as the kernel does before those, or if the kernel holds another size.
Any other changes nothing, and fails unless the file has that size.

An unseen caller can still be misjudged: if any unseen program has asked for that attribute and a write then fails without a request, or if the mount has no way to its own files.
An independent test of this fix found that the note of the asking never expired (`failed-write-truncates-nothing-after-getcap-own-pid-ns`). It now lasts a second: `TestAnEarlierLookAtCapabilitiesLetsNoRollbackThrough`.
Within that second the two requests are just those of an `ftruncate` (`failed-write-truncates-nothing-beside-getcap-own-pid-ns`).

**Test.** `internal/mount`: `TestAFailedAsynchronousWriteTruncatesNothingAndAProgramStillCan`. Cases: `failed-write-truncates-nothing` and `stopped-writer-truncates-nothing`.

**Cost.** Each `ftruncate` reads its caller's call in `/proc`. The kernel does not ask for the attribute again after a write through its pages or an allocation. An unseen caller's `ftruncate`
to the kernel's size then gets `ESTALE` if another node has resized the file, and otherwise leaves the file's times alone.

**Later.** An untraced caller is told that the file has capabilities, so the kernel removes them as its last step before a program's truncation, and only that counts as the notice.
`getcap`, a refused `fchown` and `EFBIG` give none. It costs such a truncation two more local requests, and a program that asks only for that attribute's length gets a false one.
