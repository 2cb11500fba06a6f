# The trash expired on a stopped farm, and early after a clock was set back

**Found by** reading the code.

**How it showed.** A farm that was off for longer than the trash's time dropped all of it in its first second. And what was deleted in the minute after a leader's clock had been set back lost that much of its time.

**Cause.** Only a restore or a salvage began the time anew. A leader measured its clock's lag once a minute.

**Fix.** Every 5 s, a partition that has had trash stores the time that most servers have reached. A gap of 15 s renews its entries, and nothing expires until that is stored. A lag that grows within one term renews them too. A delete whose clock is behind the stored time is dated by that. To add only the outage's length would need a sum in every entry, and in the directories that must outlast them.

**Test.** `TestTheTrashOutlastsAStoppedFarmAndThenExpires`, `TestAClockThatHasJustBeenSetBackShortensNoExpiry`. Case: `trash-outlasts-a-stopped-farm`.

**Cost.** One small write every 5 s in each such partition. On a farm that is stopped more often than the trash's time, entries go only when room is short.
