# A rolling upgrade could leave a truncation half done

**Found by** reading the code.

**How it showed.** In a test, a long truncation returned success with three quarters of the file left. It has not been shown on real servers: the lead must pass to an old one and back between two steps.

**Cause.** A server of `f7c9a75` drops the `Cut` when it rewrites the inode for any other call. The truncation's next step took the absence of a `Cut` to mean that another change had finished it.

**Fix.** The inode keeps a flag from its first `Cut` on, which an old server drops too. A call that finds neither begins again.

**Test.** `namespace`: `TestALongCutThatAnEarlierReleaseForgetsBeginsAgain`.

**Cost.** One optional byte in the inode. An old server still shows the steps. A dropped `Cut` is still missed if another long cut of that file begins before the call's next step.
