# Fixes that are held back

Commit `3ee4259` has fixes for fences and `rejoin`, changes that were given up, `fsync`'s errors, the kernel's pages and appends, proofs of copies,
a disk's last second, damaged rows and failure domains. The commit after it takes them out again, since `make test` failed on them, on a quiet machine.
Reverting that commit brings them back, with their tests, documents and journal entries. Three failures must be fixed first:

- `TestALeaderIsCaughtInTheMiddleOfACommit` and `TestARunningClusterIsTortured…` outlast the 270 s that a command gets, beside the other packages under the race detector.
  The package took 145 s at `f7c9a75`. Most of the time passes while the main job makes its inputs, and block writes time out. The cause is not known: the witnessing of commits, proofs and an `fstat` for each write all add work for the torture's drives.
- In the same tests, at a load of 230, a fenced mount went on giving `EROFS` for longer than the judge excuses (seed 513727967). The drain before a rejoin is the likely cause.
- `TestAStoppedMountLeavesTheKernelNoAttributes` failed once. By reading, a forced unmount can end the mount's wait before the kernel's last loan has lapsed.

Running the tortures apart from the other packages let them pass, in 139 s. A second reader found that less strict, so it was undone.
