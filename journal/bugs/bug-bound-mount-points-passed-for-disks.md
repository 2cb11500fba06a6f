# Bare mount points passed for disks in a container

**Found by** reading the fix for [bare mount points](bug-refilled-mount-points-passed-for-disks.md).

**How it showed.** A container, or a systemd unit, binds a block server's directory whether its disk is mounted or not. Servers that were restarted in turn without their disks took new files, which gave `EIO` once the disks were mounted.

**Cause.** A bare mount point was known only by not being a mount.

**Fix.** A server also says which directory of its filesystem the mount shows. For a disk that is `/`, and for its mount point the path on the enclosing filesystem. Another disk whose path there is the old one behind a prefix, or is that of the mount point itself, stands in for good.
Any other change of path passes, since a new volume of a container has one. So does a bare mount point that a container sees at another path, where the host used to bind a subdirectory of the disk.

**Test.** `sim`: `TestBareMountPointsTakeNoFileOfAFilesystemThatHasNone`. `block`: `TestABoundDirectoryIsToldFromAWholeFilesystem`. Case: `bound-bare-mount-points-lose-nothing`.

**Cost.** Whoever replaces a whole disk by a bound subdirectory of another must give it another path. One new last field in a block server's record, and one in its description.
