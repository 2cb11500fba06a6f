# A raw device's waste was hidden by the other copy

**Found by** an independent test of the servers.

**How it showed.** With one copy on a raw device and one in a directory, the device's room often never came back, and writers got `ENOSPC`.

**Cause.** An arena was judged by one copy's figures, picked by chance among equals. A directory punches holes, and so shows no waste.

**Fix.** Of equally full copies, the one that wastes most counts.

**Test.** `reclaim`: `TestAnArenaIsJudgedByTheCopyThatWastesMost`. Case: `room-returns-beside-a-directory`.

**Cost.** None.
