# A directory's ctime stayed in the future

**Found by** an independent test of [the fix for its mtime](bug-a-directorys-time-stayed-in-the-future.md), which caused it.

**How it showed.** A directory was made while the servers' clocks were an hour fast. Once they were right, creates there did not move its `ctime` at all.

**Cause.** The `ctime` is the later of the record's and the time of the last change of entries. Only the second came back.

**Fix.** `stamp` (`namespace/place.go`) brings the record's back by the same rule.

**Test.** `internal/namespace`: `TestADirectorysCtimeComesBackOnlyFromTheFuture`. Case: `directory-ctime-moves-after-a-corrected-clock`.

**Cost.** That one change writes the directory's record, so others that are under way there run again.
