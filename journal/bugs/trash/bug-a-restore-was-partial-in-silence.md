# `trash restore` exited with 0 for part of a tree, or the wrong one

**Found by** independent tests of the trash and of the operator's tools.

**How it showed.** A shot that was removed in two goes, thinned by eviction, or removed in a rootless container came back in part. `../cache` named another directory than it had for `rm`. With `--as`, a second run found nothing. An older link at the path stopped the restore, a salvage left it with `EIO`, and directories got too old an mtime.

**Cause.** The command took one deleted directory for each path, and was not told of entries that were dropped or hidden. It cleaned paths before it resolved links. fsck let a directory have both a name and a trash entry.

**Fix.** One step serves the top and all below: restore the newest version, then fill whatever directory is there from all that have had the path. A listing says whether entries were dropped or withheld, and by which entry the directory came back.
The mtime is found by following each removal to the one before. fsck takes a named directory out of the trash.

**Test.** `TestARestoreAfterAnyHistoryBringsBackEveryPathOrSaysSo`, `TestAnInterruptedRestoreUnderAnotherNameGoesOn`, `TestADirectorySaysThatItHasLostWhatWasDeletedWithIt`, `TestFsckTakesANamedDirectoryOutOfTheTrash`.
Cases: `shot-removed-in-two-goes-comes-back`, `thinned-shot-is-not-restored-in-silence`, `trash-finds-the-path-that-rm-was-given`, `rootless-container-restores-its-own-tree`, `interrupted-trash-restore-can-be-run-again`,
`emptied-shot-comes-back-beside-older-trash`, `trash-can-be-used-after-a-salvage`, `restored-directory-has-its-last-mtime`.

**Cost.** New last fields in a directory's record and in a listing. Eviction, and the expiry of a deleted tree, write the directory's record.
