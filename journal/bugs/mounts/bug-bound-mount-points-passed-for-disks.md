# Bare mount points passed for disks in a container

**Found by** reading the fix for [bare mount points](bug-refilled-mount-points-passed-for-disks.md).

**How it showed.** A container, or a systemd unit, binds a block server's directory whether its disk is mounted or not. Servers that were restarted in turn without their disks took new files, which gave `EIO` once the disks were mounted.

**Cause.** A bare mount point was known only by not being a mount.

**Fix.** A server also says which directory of its filesystem the mount shows. For a disk that is `/`, and for its mount point the path on the enclosing filesystem. Another disk that shows another subdirectory stands in for good.
The exception is one that lies as deep below the same top directory, as a new volume of a container does, unless it is bound over itself.
The first rule asked for the old path behind a prefix. An independent test lost files where the host had bound a subdirectory of its disk (`bare-mount-points-in-containers-lose-nothing`).

**Test.** `sim`: `TestBareMountPointsTakeNoFileOfAFilesystemThatHasNone`. `block`: `TestABoundDirectoryIsToldFromAWholeFilesystem`. Case: `bound-bare-mount-points-lose-nothing`.

**Cost.** Whoever replaces a disk by a differently named subdirectory of another must give it another path. One new last field in a block server's record, and one in its description.
