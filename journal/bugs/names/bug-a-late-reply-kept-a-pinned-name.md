# A reply that was taken late kept a renamed name for 2 s

**Found by** a review of the [first fix for this](bug-a-pinned-name-outlasted-its-rename.md), then shown with processes that are short of CPU.

**How it showed.** This node renamed a directory that had a mount beneath it, and another renamed it again. The name between was still found here (`cases/names/slow-lookup-leaves-no-stale-name`).
During the first rename, the old name was also found here after other nodes had seen the new one.

**Cause.** The name was given to the kernel with a timeout. That starts when the caller next runs, which can be after the mount has ended it.

**Fix.** No name gets a timeout, or an answer that is not true. Steps into the parents wait until the kernel has made the move, and a look-up that had got past them gets `EINTR` (`mount/pins.go`).

**Test.** `mount`: `TestARenamedDirectoryWithMountsIsNotFoundUnderItsOldName`.

**Cost.** Every rename of a directory reads the mount tables before it asks the server, and no longer meanwhile: about 3 ms. If it has mounts, calls through its parents wait for it, up to 0.25 s at each step.
