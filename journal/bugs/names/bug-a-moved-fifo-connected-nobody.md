# A FIFO or socket that had been renamed connected nobody

**Found by** an independent test of the mount.

**How it showed.** On a mount in its own PID namespace, a reader had a FIFO open and another node renamed it. Bytes written to its new name never arrived (`cases/moved-fifo-connects-own-pid-ns`).

**Cause.** The look-up was taken for a rename's and given a twin. The kernel sends no request to open a FIFO, so nothing sent it back to look again.

**Fix.** Such a look-up [gets the truth unless its directory is locked](bug-an-unseen-rename-was-answered-by-the-kernel.md), and if it is, a FIFO, socket or device is refused and not twinned (`mount/unseen.go`).

**Test.** `mount`: `TestAnUnseenRenameIsKnownByItsLock`, "a FIFO that is in use still connects", and the case.

**Cost.** None of its own.
