# A rerun saw stores that had given way, and lost its own

**Found by** an independent test of [the fix for a killed task's stores](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md), before it was released.

**How it showed.** A task's stores could not be published, and another node emptied the file. The task was rerun on the first node, stored the same bytes, and synced them. They ended as zeros (`cases/maps/rerun-of-a-mapper-survives-its-leftovers`).

**Cause.** Reads still showed the first stores, though the truncation had doomed them. The rerun's stores so changed nothing, and were not published.

**Fix.** A read shows only as much of such stores as will be published.

**Test.** `internal/client`: `TestStoresThatHaveGivenWayAreNotShown`.

**Cost.** None.
