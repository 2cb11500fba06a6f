# `rmdir` of a full directory that had been swapped gave `ESTALE`

**Found by** an independent test of the mount.

**How it showed.** One node kept swapping two full directories. On another, one was open, four processes polled their names and three called `rmdir`. Some of those got `ESTALE` for `ENOTEMPTY`.
On a busy machine, run side by side for a minute each time:

| Program | `ESTALE` | Of calls |
|---|---|---|
| `252704b`, three runs | 16 | 5,565 (0.3%) |
| `8049d3f`, three runs | 37 | 583 (6%) |
| With this fix, three runs | 0 | 488 |
| The parent of `7fb11bd`, two runs | 4 | 9,542 (0.04%) |
| `7fb11bd`, two runs | 14 | 296 (5%) |

**Cause.** A server gave `ESTALE` if the name no longer held the directory that the kernel took it to, so that the kernel would look again and not mark the wrong one as removed. The kernel does that only once.
The mount knows a second try by its coming within half a second, and a later one was checked, and refused, again. [Keeping a moved directory's node](bug-moved-directories-got-new-nodes.md) made these look-ups
over ten times slower, so it turned a rare error into a common one. A slow link does the same to either program.

**Fix.** `checkBelief` (`namespace/names.go`) is the last check of `rmdir` and of `rename`. A call that fails anyway marks nothing, and gets its true error at once.

**What is left.** An `rmdir` or a rename that could succeed can still get `ESTALE`, if its second try takes over half a second and meets another swap (`rmdir-error-is-true-beside-swaps-of-empty-directories`).
To take later calls for second tries would end that, but a second try is not checked, so the descriptors of a directory that lives on could list nothing. An error is the lesser harm, so that was not built.
Look-ups of directories that are moved many times a second are as slow as they were.

**Test.** `TestAFullDirectoryIsNotEmptyWhicheverItsCallerTakesItFor`, and the case `rmdir-error-is-true-beside-swaps`, which uses a slow link.

**Cost.** None.
