# A mount that lived on by a bind could not follow a move

**Found by** an independent test of the fix for `..`, which caused it.

**How it showed.** Once the first mount point was unmounted, every `..` in a moved tree gave `ESTALE`.

**Cause.** The threads that set the kernel's tree right went only by that mount point.

**Fix.** If it has gone, they take any mount in any namespace that has the path.

**Test.** `bound-mount-climbs-in-a-moved-directory`.

**Cost.** Such a mount reads the mount tables for each of those walks. A directory that is moved out of every bind still gives `ESTALE`.
