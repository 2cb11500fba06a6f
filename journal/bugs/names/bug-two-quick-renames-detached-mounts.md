# Two quick renames detached mounts

**Found by** an independent test of names.

**How it showed.** Another node renamed a directory and then its old or new parent, while processes here looked up both paths. Up to 9 of 90 mounts beneath such directories were detached.

**Cause.** There were two. The parent was given as missing, since nothing was mounted beneath it, and the child arrived before the kernel acted on that. And a trace showed the mount's own walk to the child's new place fetching the parent back out of the lobby, so that a later `ENOENT` hit it.

**Fix.** Before a directory with mounts is brought in, those above it are marked as having mounts, and look-ups that have missed them are waited for. The mount's own walks stop at a directory that is being parked.

**Test.** `cases/names/mounts-follow-two-quick-renames`. On three busy cores it failed 10 runs of 12 with neither change, 4 of 8 with only the first, 7 of 8 with only the second, and none of 8 with both.

**Cost.** Those directories count as having mounts for 5 s, even after an unmount. The wait is bounded, so a look-up that is kept off its processor for a second can still detach them.
