# While a mount ends, another node renames its half file over a good one

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** The recorder met it in seed 97005. After `SIGTERM` or `umount -f` a task's `write` and `close` failed, and another node's rename then succeeded, in 3 to 5 files of 5. `b081fdbd` does the same.

**Cause.** The connection ends before the epoch is given back. Until then the epoch answers hails and renewals, so it passes for a live writer.

**Fix.** Before each answer the mount asks the kernel whether the connection stands. The kernel ends that before it fails a call, so no answer follows an error. The rename waits for the fence, which the mount's leave brings at once.
A flag of the mount's own would come too late after `umount -f`.

**A sibling.** While a mount takes its last stores it refuses writes through the page cache, but still serves their `close`. That removed the intent. Such a write now fails its file. This is known from reading.

**Cost.** One `poll` for each renewal and each hail.

**Test.** `TestARenameWaitsForTheFenceOfAMountThatHasLostItsKernel`, and `ending-mount-lets-no-half-file-be-renamed`.
