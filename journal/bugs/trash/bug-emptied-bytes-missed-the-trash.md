# The bytes of an emptied file missed the trash

**Found by** independent tests of the trash, and a check of recorded calls.

**How it showed.** One node ran `cp new file` as another renamed over it, and in half of the races the old bytes were in no entry. An overwritten hard link was kept under another of its names, where its owner could not see it.

**Cause.** A truncation made one entry, under the live name that was kept longest.

**Fix.** It makes one under each name that has a policy, and beside each trash entry of the file that has not had its bytes yet.

**Test.** `TestEmptiedBytesComeBackUnderEachOfTheFilesNames`. Cases: `trash-keeps-a-file-that-two-nodes-overwrite`, `overwritten-hard-link-comes-back`.

**Cost.** A row for each name, up to 1,024.
