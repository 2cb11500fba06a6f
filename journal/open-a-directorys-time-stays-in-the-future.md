# A directory's time stays in the future

**Found by** an independent test of the core.

**How it shows.** After one change in a directory while its leader's clock was an hour fast, later changes move its `mtime` by 1 ns each, until the hour has passed.
A running Python then does not find a new module there (`cases/directory-time-follows-a-corrected-clock`). `touch` on the directory cures it.

**Cause.** So that creates need not conflict, `stamp` (`namespace/place.go`) raises the time without reading it, and so never lowers it.

**No fix has been tried.** A leader could put the new time in place of one that is far ahead, when it resolves the maximum.
