# The kernel judged by an old mode on a mount without handles

**Found by** an independent test of [the fix for old rights](bug-the-kernel-judged-by-old-rights.md).

**How it showed.** On a mount without `CAP_DAC_READ_SEARCH`, 163 of 1,085 opens got through a directory that another node had closed.

**Cause.** The thread that has the kernel take in a mode knew no way to its node but a handle.

**Fix.** It goes to a file through the lobby, and to a directory by the names that the kernel has, or by the caller's working directory.

**Test.** `changed-mode-binds-without-handles`.

**Cost.** One more thread after another node's `chmod`, on such mounts. A directory that the mount's user can reach in neither way is still exposed.
