# An older fsck ended a salvage on new servers, and left the trash half off

**Found by** a tester, a model, with real servers, who had read [the fix](bug-a-salvage-left-settings-half-in-force.md) that it goes round.

**How it showed.** Every server was new, and the upgrade was not finished. After the salvage of a set, the `fsck --repair` of `b081fdbd` passed. A show then said that it had a trash, which gave back 8 frames of 16.

**Cause.** Only the new command compares settings with their copies, and only while a partition is marked as salvaged. A new server let the old command take that mark away.

**Fix.** The request to release a partition says that the settings were compared, and a server refuses one that does not. The mark stays, so `status` goes on asking for a repair, and the refusal says to use the servers' program.

**Test.** `TestACheckerThatComparesNoSettingsReleasesNoPartition`, and `older-fsck-leaves-no-trash-half-off`.

**Left.** A partition whose leader still has the older program obeys the older command, as it always has.
