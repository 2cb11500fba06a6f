# An exact copy on a bare mount point took the only copies of new files

**Found by** us, while we tried to mend a reviewer's script for exact copies of block disks.

**How it showed.** The block servers' data was left beneath their mount points too, and they started with no disk mounted. A file that was written then was gone once the disks were mounted.

**Cause.** A server could see that its directory was bare, but that counted only if its disk was also empty or old.

**Fix.** A server stands in if its directory is bare and its file is not the one that last caught up, by inode number and time of birth. A restore or a salvage forgets that file, since it puts copies back on purpose.

**Test.** `TestExactCopiesOnBareMountPointsTakeNoFile`. Case: `exact-copies-on-bare-mount-points-take-no-only-copies`.

**Cost.** Data that is meant to stay on the enclosing filesystem must be moved outside the old mount point, as `status` says. If all servers are so, writes wait until then.

**What is left.** [A copy anywhere else](../store/open-old-disks-that-are-still-believed.md#block-disks-that-go-back-by-under-a-second) is still accepted.
