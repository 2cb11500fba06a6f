# A removal detached too many mounts, or too few

**Found by** an independent test of the [fix for mounts beneath renamed directories](bug-a-rename-detached-other-mounts.md), which caused the second.

**How it showed.** Another node moved a directory out of its parent, and removed the parent. A read-only bind mount inside it was gone, and the file behind it was overwritten (`cases/names/directory-moved-out-keeps-its-mounts`).
If a directory with a mount beneath it was renamed and later removed, the filesystem could never be unmounted (`cases/mounts/removed-bearer-can-be-unmounted`).

**Cause.** A removed directory was never parked, though the kernel still had a living one beneath it. And nothing looked again at one that was parked.

**Fix.** A removed directory is parked if a living one beneath it has mounts. Each second the mount has the kernel drop the parked directories that hold nothing living (`mount/submounts.go`).

**Test.** `mount`: `TestMountsFollowADirectoryThroughFurtherChanges`, "moved out of a parent that is then removed" and "detached once it is moved and removed".

**Cost.** One stat a second for each parked directory. The first look-up of a directory that another node has removed reads the mount tables, if it had directories in it.
