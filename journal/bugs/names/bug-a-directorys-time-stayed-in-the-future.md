# A directory's time stayed in the future

**Found by** an independent test of the core.

**How it showed.** After one change in a directory while its leader's clock was an hour fast, later changes moved its `mtime` by 1 ns each, until the hour had passed.
A running Python then did not find a new module there.

**Cause.** So that creates need not conflict, `stamp` (`namespace/place.go`) raised the time without reading it, and so never lowered it.

**Fix.** `Tx.MaxTime`. The leader, which reads the counter anyway, replaces a time that is over a second ahead of both the change's clock and its own. So a change that is merely late lowers nothing.

**Test.** `internal/namespace`: `TestADirectorysTimeComesBackOnlyFromTheFuture`. Case: `directory-time-follows-a-corrected-clock`.

**Cost.** If servers' clocks differ by over a second, a directory's times can go back, as a file's do. Protocol: such a change has one more byte, the version of its rule, which an older leader ignores. The log and the stored time are as before.
