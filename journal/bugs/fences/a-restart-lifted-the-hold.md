# An automatic restart lifted the hold of a fenced node

**Found by** a reviewer, a model, and shown by a tester, a model.

**How it showed.** A node was fenced and its task run elsewhere. Its mount died, systemd started another, and the old task replaced the rerun's frame.

**Cause.** The hold lived in the process, and a new process was always let in.

**Fix.** See [the decision](../../decisions/a-mounts-life.md). `paddock fence` also looks again if the epoch that it fenced had just been replaced, since a restart could slip in between its listing and its fence.

**Tests.** `TestARestartIsHeldOnlyIfItsPredecessorWasFenced`, `TestAHoldOutlastsUnmountsAndRestartsUntilARelease`, `TestEachEndOfAMountLeavesNoOldMapNoBarePlaceAndTheSameHold`,
and the cases `restarted-mount-keeps-its-hold` and `unit-keeps-its-place-and-its-hold`.

**Cost.** A node whose lease runs out before its restart has joined stays held, as it would have had its mount lived. `systemctl restart` no longer takes a node back.
