# A killed bystander's close gave up the writes of other processes

**Found by** the checks, in which `idle-reader-fails-no-sync-of-a-map` failed once.

**How it showed.** With 24 copies of that case on five cores, 22 gave `EIO`. We had blamed `msync` and the idle ring. The mounts' logs showed that the error was of the `pwrite` on the other node.

**Cause.** The case kills a forked child, which closes the descriptors that it has inherited. That close waits for the parent's write, and is given up after 0.25 s. A close that is given up pins the draft to the file's version,
so that a dead task's bytes cannot land over its rerun's. But these bytes were the parent's, and were dropped when the recalled stores changed the file. Any killed process that had the file open for writing could do this to a living writer.

**Fix.** The draft notes which threads have unpublished writes. A killed close pins nothing if each of those lives in another process, whose own close is still to come (`StandsBy`). Stores to a map have no thread, so they pin as before.

With that, the copies ran out of time instead. Each round of a recall read the maps of every process on the machine. It now does so only if the file's known users leave the question open. 20 copies had all timed out, and then 3 of 136 did.

**Cost.** A comparison for each write. Only a close that has been given up looks in `/proc`.

**Test.** `killed-bystander-fails-no-write`, in which 3 of 3 bystanders had failed the writer.
