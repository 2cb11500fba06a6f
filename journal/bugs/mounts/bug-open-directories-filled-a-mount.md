# Open directories filled a mount

**Found by** an independent test of the mount.

**How it showed.** An ordinary user listed one large directory through 185 descriptors and kept them open. A mount with `--memory 128MiB` passed 256 MiB.

**Cause.** Each kept up to 4,608 entries for `seekdir`, and nothing counted them.

**Fix.** They share a budget of 131,072 entries. Beyond it a listing keeps only what it has just given the kernel, and fetches the rest again by name.

**Test.** `client`: `TestOpenDirectoriesShareABudgetAndStillListEveryNameOnce`. Case: `open-directories-fit-in-memory`.

**Cost.** Beyond the budget, listing takes a call for each `getdents`, and `seekdir` counts from a bookmark sooner.
