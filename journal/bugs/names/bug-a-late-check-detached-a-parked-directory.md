# A look-up that raced a rename still detached mounts

**Found by** an independent test of the [fix for mounts beneath renamed directories](bug-a-rename-detached-other-mounts.md).

**How it showed.** On a busy machine, with eight processes looking into a directory that another node kept renaming, what was mounted beneath it was lost within some hundreds of renames (`cases/names/moved-directory-keeps-its-mounts-beside-lookups`, `cases/names/busy-bearer-keeps-its-mounts`).

**Cause.** The kernel's check of the old name could reach the mount after the directory was parked. Only a pause of 10 ms guarded against that, and its `ENOENT` dropped the parked name. A look-up could also fetch a directory before its parking was recorded, and the kernel could take two replies in the other order.

**Fix.** The kernel asks for a directory's attributes before it picks a name in it. So a look-up gets `EINTR` if a bearer has been parked from that name since its thread last asked, or is being parked. A name that it has lately had is given as missing only once the mount table has shown that (`mount/submounts.go`).

**Test.** `mount`: `TestALookUpThatBeganBeforeAParkingIsAskedToTryAgain`, `TestAnOldNameOfABearerIsNotGivenAsMissing…`.

**Cost.** More calls get `EINTR`. If a directory moves twice in 30 s, look-ups of the name between read the mount tables for that long. For callers outside the mount's PID namespace it is still a race, since their requests cannot be told apart.
