# Another node's rename detached the mounts of a namespace that had no process

**Found by** reading. It was a listed limit, and had no case.

**How it showed.** A sandbox that is kept by `unshare --mount=FILE` had a tmpfs on one of the filesystem's directories. Another node renamed a directory above it. The next task found the shared directory in its place.

**Cause.** The mount reads the tables of namespaces through their processes.

**Fix.** It also enters each namespace whose file is mounted in one of those, on a thread that then ends, and reads its table there. The way to that file uses only the kernel's cache, since it could lead through the mount itself.

**What remains.**

- A namespace that only a descriptor keeps, or whose file lies on a network filesystem. Linux 6.12 can list every namespace, but a mount in a container would then enter all of its host's, so we did not use that.
- A mount that is made between the look at the tables and the answer to the look-up. `d_invalidate` detaches without asking, and FUSE has no request for a new mount, so nothing can order the two.

**Tests.** `TestAMountIsFoundInANamespaceThatHasNoProcess`, and the case `mounts-of-a-namespace-without-a-process-follow-a-move`.
