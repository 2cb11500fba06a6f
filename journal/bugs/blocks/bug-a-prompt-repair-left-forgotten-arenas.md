# A repair that followed a salvage at once left forgotten arenas

**Found by** the test of [another fix](../backup/bug-a-fast-clock-kept-writes-out-after-a-salvage.md), in three runs of ten.

**How it showed.** `fsck --repair` began just as the block servers had caught up, and ended well. The next check found stray arenas.

**Cause.** Catching up asks for a sweep of each arena that has no record, and the checker passes over one whose sweep is due. But no sweep frees an arena of a history that was lost.

**Fix.** The checker does not wait for such a sweep (`check/leaks.go`).

**Test.** `sim`: `TestRepairFreesAForgottenArenaThoughItsSweepIsDue`.

**Cost.** None.
