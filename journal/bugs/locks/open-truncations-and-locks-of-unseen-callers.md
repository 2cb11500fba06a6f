# False errors from a mount that cannot see its callers

These are what is left of bugs that an independent test of the mount found.

- `truncation-after-an-allocation-gives-no-error-own-pid-ns`. After an allocation or a write through its pages, the kernel remembers that the file has no capabilities, until it next takes in attributes.
  An `ftruncate` to the size that it holds is then the very request of [its own truncation after a failed write](../writes/bug-a-failed-asynchronous-write-truncated-the-file.md), with nothing before it.
  The mount refuses, since the other mistake loses data. Attributes cannot be handed over during the allocation, when the kernel sets them aside.
  Without `HANDLE_KILLPRIV_V2` it should always ask, but then also before an `O_DIRECT` write to a cached file, whose rollback would pass. We did not build that.
- `failed-write-truncates-nothing-after-other-calls-own-pid-ns`. This is that other mistake. The kernel's question about capabilities is the mount's only notice of a program's truncation.
  A refused `fchown`, an `ftruncate` that gives `EFBIG`, and some copies ask it too, and no request follows that would use the notice up. So for a second the kernel's own truncation passes, as after `getcap`. No fix has been built. Two were weighed and set aside.
  A notice could end when another node changes the file, but a program's truncation of a busy log would then give `ESTALE`, and a change just before the notice would still be cut off.
  The kernel could be given the true size with each notice, but that does nothing for bytes that come after it, as the case's do. [A third way closed it.](../writes/bug-a-failed-asynchronous-write-truncated-the-file.md)
- `close-frees-an-open-files-lock-own-pid-ns`. A lock's request does not say whether it is a process's or an open file's, and a `FLUSH` does not say whether the close is the last.
  To [wait for every unseen holder](bug-an-open-files-lock-outlasted-its-close.md) would add 100 ms to each refused `F_SETLK`, so we did not.
