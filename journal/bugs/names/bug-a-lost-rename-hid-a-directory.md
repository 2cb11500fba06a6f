# The loser of two renames hid a directory that had not changed

**Found by** an independent test of the [fix of racing renames](bug-two-renames-both-won.md), which caused it.

**How it showed.** Two nodes ran `mv job done/`. The loser's first call gave `ENOTDIR`, and `getcwd` then failed in `done` (`cases/names/lost-race-harms-no-directory`).

**Cause.** A rename's target is hidden if its source has gone, and the kernel then drops the target's name.

**Fix.** A directory that the kernel already had there is not hidden. The kernel's answer was true when the source was found (`mount/twins.go`).

**Test.** `mount`: `TestADirectoryThatWasThereAllAlongIsNotHiddenFromARename`.

**Cost.** None.
