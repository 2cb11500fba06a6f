# A block server could be removed before a salvage was repaired

**Found by** reading, in a search for whatever else discards between a salvage and its repair.

**How it showed.** In a simulation, a running server was removed and forgotten after a salvage, before fsck had searched it.

**Cause.** A removal moves only the arenas that have a record. Old files' moved pieces may lie in arenas that the salvage forgot, and fsck searches only the servers that are known. Only a server that was down was kept.

**Fix.** Until fsck has repaired the control partition, no block server is forgotten without `--force`.

**Test.** `sim`: `TestAServerThatIsRemovedAfterASalvageIsKeptUntilTheRepair`.

**Cost.** Such a removal waits for fsck.
