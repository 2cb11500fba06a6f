# A later delete hid an emptying

**Found by** an independent test of the latest fixes.

**How it showed.** A directory was emptied with its trash off. That was turned on, and a lock file came and went. `trash restore` exited with 0, with 40 of 80 files.

**Cause.** Only a directory whose trash was empty was asked whether it had been emptied.

**Fix.** Every one is. A second test then got a false error once the trash was turned off (`restore-blames-nothing-once-the-trash-is-off`), which stays open.
`782ea23c` excused a directory whose trash had an earlier delete. A third test got a false success from that (`restore-names-an-emptied-directory-with-older-trash`), so "Prefer two false errors to two false successes" undid it.

**Test.** `restore-names-an-emptied-directory-after-a-later-delete`.

**Cost.** A directory whose files were only moved out with its trash off is named too (`restore-blames-no-staging-directory`). Nothing stored tells that from a delete, and we prefer the false error to the false success.
