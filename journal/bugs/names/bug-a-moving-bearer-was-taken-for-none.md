# A directory that moved while its mounts were sought lost them

**Found by** the case `busy-bearer-keeps-its-mounts`, in about 1 run of 12, after [directories came to keep their nodes](bug-moved-directories-got-new-nodes.md).

**How it showed.** A read-only bind mount was detached as another node renamed the directory above it for the first time.

**Cause.** The mount noted where the kernel might have the directory, and then read the mount tables, which took up to 80 ms. Another look-up brought it to its new name meanwhile, so nothing was found at those places.

**Fix.** `search` in `mount/nodes.go` looks again if the directory has moved. With the case cut to its first second, 2 runs of 25 failed before, and none of 100 after.

**Test.** `TestABearerThatMovesWhileTheMountTableIsReadIsStillOne`.

**Cost.** None, but for the second look.
