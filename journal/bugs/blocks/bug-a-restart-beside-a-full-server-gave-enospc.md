# A restart beside a full server gave `ENOSPC`

**Found by** an independent test of the servers.

**How it showed.** One of three block servers was full, and another restarted. Every `close` in those seconds failed with `ENOSPC`, with 71 GiB free.

**Cause.** The leader told a writer to wait only if too few servers were up, and full ones counted as up.

**Fix.** It says `ENOSPC` only if there is too little room even counting the servers that are down but not lost. One that it has not heard from counts as having room.

**Test.** `arena`: `TestAWriterWaitsForAServerThatHasRoomUntilItIsLost`. Case: `restart-beside-a-full-server`.

**Cost.** While such a server is down, a true `ENOSPC` comes only after `--rebuild-after`.
