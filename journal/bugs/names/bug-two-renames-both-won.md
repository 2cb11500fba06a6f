# Two renames of one file both won

**Found by** independent tests of the mount, and a search for a linear order in a record of its calls.

**How it showed.** Two nodes both claimed one file by renaming it (`cases/names/one-rename-wins`, and its forms for i386, io_uring and a mount in its own PID namespace). Under `RENAME_NOREPLACE` the loser got
`EEXIST` (`rename-error-is-true`). A directory that was renamed onto itself listed as empty (`directory-renamed-onto-itself-stays`). A bind mount of a file that had been renamed gave `ESTALE` (`renamed-file-can-be-bound-own-pid-ns`).

**Cause.** The kernel answers a rename by itself from two look-ups, of different moments. The mount prevented that only if it saw `rename` in `/proc`, and not if the file had moved back by then.
Callers that it could not see shared one record of their last look-ups, so it both missed renames and took other calls for them.

**Fix.** A rename is known by its requests: it alone makes two look-ups with no check of a permission between. If its source has changed, its target is hidden or given a twin, and the server decides.
For unseen callers the mount remembers the names of each file, and gives a twin only if the kernel will not let go of the file, as it would not during a rename (`mount/twins.go`).

**Test.** `mount`: `TestTheLoserOfTwoRenamesThatReplaceNothing…`, `TestAMountThatCannotSeeItsCallersTellsARename…`, and "a directory is renamed onto itself".

**Cost.** A rename that finds a target reads its caller's flags in `/proc`, and looks its source up again if the kernel might answer it.
