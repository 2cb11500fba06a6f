# A lost set could not be salvaged from its backup

**Found by** a tester, a model, with real servers.

**How it showed.** All that was left of one set was a copy made during a backup, whose store did not open. The salvage said that the server held no partition, and partition 0 stayed without a leader.

**Cause.** Saved partitions were used only by a whole restore, and a salvage turned to that only if no server held anything.

**Fix.** A server that has only its part of a backup loads the partitions that no running server holds, starts again as an old copy, and salvages them. It loads no others, since the new node has yet to hear of their leaders. It does not record a restore, or pinned block servers would go back beneath the other sets.

**Test.** `lost-set-is-salvaged-from-its-backup`, `TestALostSetIsSalvagedFromItsPartOfABackup`.
