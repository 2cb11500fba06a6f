# A moved directory that had mounts beneath it could not be renamed

**Found by** an independent test of the [fix for mounts beneath renamed directories](bug-a-rename-detached-other-mounts.md), which caused it.

**How it showed.** After another node had moved it, each `rename` of it into another directory gave `ESTALE`, even once nothing was mounted there (`cases/names/moved-bearer-can-be-moved-on`).

**Cause.** To fetch the directory to its new name the kernel tries a lock, which such a rename holds itself. And a directory that had once been parked was always fetched.

**Fix.** If a rename meets it first, the mount looks the new name up itself, and the rename gets `EINTR` meanwhile. A directory that is found to have no mounts any more is treated like any other (`mount/submounts.go`).

**Test.** `mount`: `TestMountsFollowADirectoryThroughFurtherChanges`, "moved on into another directory".

**Cost.** One more `EINTR`.
