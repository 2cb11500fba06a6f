# Status advised deleting files that had only moved

**Found by** an independent test of [the fix for a backup that starts first](../backup/bug-a-backup-that-started-first-lost-moved-files.md).

**How it showed.** After such a start old files gave `EIO`, and `status` said "All is well." After a scrub it said to replace or delete them, though `fsck --repair` brought every one back.

**Cause.** Only a line in the leader's log told of the state.

**Fix.** While partition 0 counts as salvaged, `status` asks for the repair, in place of that advice. It is not among the `problems`, since the runbook waits for those to end before it runs fsck.

**Not covered.** A salvage that leaves partition 0 alone does not show. Its operator has the runbook.

**Test.** `sim`: `TestRepairFindsWhatWasMovedSinceABackupThatStartedBeforeTheBlockServers`. Case: `status-tells-of-a-rollback`.

**Cost.** One more read for each `status`, and a field at the end of `arena.Status`.
