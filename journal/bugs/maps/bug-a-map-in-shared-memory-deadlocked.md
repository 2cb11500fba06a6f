# A map in shared memory deadlocked the mount

**Found by** an independent test of [the fix for a map beside a synced write](bug-a-map-beside-a-synced-write-deadlocked.md).

**How it showed.** As that bug did, if the mapper was a process made with `CLONE_VM` and not a thread of the writer. Neither could be killed.

**Cause.** The mount gave up its reading of the writer's memory only if a thread of the writer's own process slept for a page.

**Fix.** It also looks at every process with the same memory, which `kcmp` tells (`proc/memory.go`).

**Test.** `TestAMapBesideASyncedWriteOfAProcessWithTheSameMemoryEnds`, and `cases/maps/map-in-shared-memory-beside-a-write-ends`.

**Cost.** While such a reading has slept for a lock for over 0.1 s, the mount reads every process's status ten times a second.
