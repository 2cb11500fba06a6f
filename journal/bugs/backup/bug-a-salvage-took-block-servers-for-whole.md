# After a salvage, catching up ended too soon, or never

**Found by** an independent test of the operator's tools.

**How it showed.** The survivor was from before a drain. `status` said "All is well", and fsck called 59 of 60 sound files lost, while their copies were still on the way back.
And if files had been deleted since and a block server had restarted, the runbook's wait for `catching_up` never ended.

**Cause.** The salvaged records said that each block server had caught up in its present run, which was true of another history. And a proof excused a deleted file's
piece only if its copies remembered discarding it, which they do not once the arena is dropped.

**Fix.** A salvage of the control partition makes every block server catch up, which includes offering its stray copies. fsck waits for that, so the listed copies now take an offer side by side.
Until fsck has repaired a salvaged partition, a proof excuses its pieces that no listed copy holds at all, unless a server is being done without.

**Test.** `sim`: `TestNoServerHasCaughtUpAfterASalvageUntilMovedCopiesAreBack`, `TestCatchingUpEndsAfterASalvageThatBringsBackADeletedFile`.
Cases: `salvage-waits-for-moved-copies`, `salvage-runbook-reaches-fsck`.

**Cost.** All data is read once after a salvage, before fsck can begin.
