# `trash restore` was silent about two more gaps

**Found by** an independent test of the trash.

**How it showed.** It exited with 0 with 1,025 of a file's 1,500 hard links back. So it did when `rsync --delete` had emptied a directory whose trash was off, and left it in place.

**Cause.** A link beyond the limit left no mark. A directory without a trash was judged only when it was removed.

**Fix.** Such a link marks its directory. A live, empty directory without a trash is named if it last changed no sooner than an hour before the oldest entry that the restore brought back. So is one whose trash has been turned on since (`restore-names-an-emptied-directory-whose-trash-is-now-on`). One that has been given a new file first is not, since a delete without a trash stores nothing.

**Test.** Cases: `restore-names-hard-links-that-were-not-kept`, `restore-names-a-directory-that-was-only-emptied`.

**Cost.** Deletes of links beyond the limit conflict in one directory. A scratch directory that was lately emptied on purpose is named too.
