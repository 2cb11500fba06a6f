# An rmdir made another directory list as empty

**Found by** an independent test of the mount.

**How it showed.** One node swapped a full directory with an empty one as another ran `rmdir` on the name. From then on the full one listed as empty there (`cases/names/rmdir-spares-a-swapped-directory`).

**Cause.** The server removed what had the name, and the kernel marked as dead what it had looked up. The mount then gave that node out again.

**Fix.** An `rmdir`, or a rename onto a directory, names the one that the kernel believes in. If that lives on elsewhere the server answers `ESTALE`, and the kernel looks again.
A node that the kernel has marked is never given out again.

**Test.** `namespace`: `TestACallerIsNotLeftToTakeAMovedDirectoryForRemoved`.

**Cost.** One optional field in two requests, which older servers ignore.
