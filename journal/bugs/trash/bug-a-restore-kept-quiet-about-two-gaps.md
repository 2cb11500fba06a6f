# `trash restore` kept quiet about two kinds of gap

**Found by** an independent test of the trash.

**How it showed.** It exited with 0 for a tree of which a part had expired. It also did if a deleted file's name had been taken by one that was then saved again.

**Cause.** An expiry left a mark only on a deleted directory, and only briefly. A name's newest version decided for all the older ones.

**Fix.** Every expiry leaves a mark, and a restore names a directory that has lost an entry from about the time of the oldest that it brings back, or later. Only versions that were saved over are passed over.

**Test.** `TestARestoreNamesWhatHasExpiredOfItsOwnRemovalOnly`, `TestARestoreNamesARemovedFileHoweverOftenItsSuccessorWasSaved`. Cases: `expired-part-of-a-shot-is-named`, `file-saved-twice-since-its-delete-is-named`.

**Cost.** Expiries write a directory's record up to 16 times in each length of its policy. Where files are deleted all the time, a restore without `--since` exits with 1.
