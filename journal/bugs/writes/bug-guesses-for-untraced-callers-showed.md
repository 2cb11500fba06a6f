# Two guesses for untraced callers showed

**Found by** an independent test of what the manual admitted.

**How it showed.** On a mount that may not trace its callers, a failed `io_submit` after a `fallocate` undid another node's truncation. And `getxattr` said that an open file had capabilities.

**Cause.** After an allocation the kernel gives no notice of an `ftruncate`, so any truncation that lengthened the file was let through, the kernel's own too.
The notice itself is a feigned attribute, and `EOPNOTSUPP` for its value made the kernel ask for the length again and pass that on.

**Fix.** The change of nothing that precedes such an allocation takes the delegation and gives the kernel the true size, so no exception is needed. The value of a feigned attribute gives `ENODATA`.

**Test.** `mount`: `TestAFailedWriteAfterAnUntracedAllocationLengthensNothing`, `TestAnUntracedCallerIsToldOfNoCapabilities`.

**Cost.** An untraced write through the kernel's pages takes the file's delegation if it is the first since a `stat`.
