# A killed write left its offset behind, and a refused one dropped others

**Found by** independent tests of the fixes for long writes and full disks.

**How it showed.** In `{ job; echo END; } >log`, a kill in a long write put `END` in the middle of it. On full disks, a refused write by `io_submit` or an untraced caller dropped the unsynced ones before it.

**Cause.** The mount took the whole call, and the kernel moved the offset only by the parts that it had sent. A write whose call cannot be counted passed for the rest of the one before.

**Fix.** As the killed process closes the file, the mount moves the offset through a copy of another process's descriptor (`mount/synced.go`). A sharer that writes before that close [still lands in the middle](open-a-write-lands-inside-a-dying-writers-call.md).
Such a write is refused by itself if the part before it was short. Should it continue a `writev` after all, the short count is true.

**Test.** `mount`: `TestAWriteThatSharesItsOffsetWithAKilledOneFollowsIt`. Cases: `killed-write-leaves-the-offset-at-its-end`, `refused-uncounted-write-spares-earlier-ones`.

**Cost.** One pass over all descriptors after such a kill.
