# Mount points that lacked nothing passed for disks

**Found by** reading the fix for [late disks](../blocks/bug-new-files-went-to-bare-mount-points.md).

**How it showed.** Block servers started on their bare mount points, in turn or under a filesystem with no data yet. They lacked nothing, so they took new files, which gave `EIO` once the disks were mounted.
A rebuild could also leave an arena on two refilled disks, though an older one had room.

**Cause.** A disk was judged only by what it held. By that, a mount point is a new disk.

**Fix.** A server says where its file is, and where that filesystem is mounted. The leader stores the mount point. Another disk at a path below it, on the enclosing filesystem, stands in for good, and `status` names it.
A rebuild prefers an older disk as a new arena does, and no copy is moved from the only older one for the sake of evenness.
Inside a container the data is a mount either way, so there the old rule is all that there is.

**Test.** `sim`: `TestBareMountPointsTakeNoFileOfAFilesystemThatHasNone`, `TestARebuildGivesARefilledDiskAnOlderPartner`. Case: `bare-mount-points-lose-nothing`.

**Cost.** Whoever gives up a disk for the directory under it must move the data to another path. One new last field in a block server's record, two in its description and one in its status.
