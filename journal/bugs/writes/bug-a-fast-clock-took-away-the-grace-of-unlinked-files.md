# A clock that had been fast took away the grace of unlinked files

**Found by** reading the code.

**How it showed.** A file was deleted while a metadata server's clock was an hour fast, and the clock was set right. A distant mount could then not open a file
for as long as another kept replacing it (`cases/writes/replaced-file-opens-after-a-clock-step`). A near one is spared, since it keeps what it has promptly looked up.

**Cause.** `ClosedThrough` lay an hour ahead, so every inode was closed to opens the moment that it lost its name.

**Fix.** The reclaimer notes how far that time is ahead of the clock, and unlinks are dated so much later. It is never lowered, since a round that is under way relies on it.

**Test.** `reclaim`: `TestAnUnlinkedFileKeepsItsGraceAfterTheClockHasGoneBack`.

**Cost.** The last unlink of a file reads one more key, which an older release ignores. Those in the first second after the step still have no grace.
