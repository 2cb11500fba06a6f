# A squashed root's stat dropped other users' names

**Found by** an independent test on Linux 6.1 and 6.12.

**How it showed.** Root was refused a `stat` in a user's private directory. Her `getcwd` then failed, and a file that was bound there was detached.

**Cause.** The kernel lets root search any directory, so the refusal came from the look-up. These kernels drop a name whose look-up gives `EACCES`.

**Fix.** On them the mount refuses the step before: the request for the directory's attributes, if the caller's stack shows that it is walking a path.

**Test.** `cases/permissions/squashed-roots-stat-harms-nobody`, on Linux 6.1.

**Cost.** One reading of a stack for each step of a squashed root into a directory where it lacks any right. A mount that cannot read stacks still has the bug.
