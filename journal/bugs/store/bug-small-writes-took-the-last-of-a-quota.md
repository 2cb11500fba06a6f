# Small writes took the last of a quota, and the server hung

**Found by** an independent test of [the fix for quotas](bug-a-quota-stopped-block-servers.md), before it was released.

**How it showed.** At a btrfs quota, writes failed for good, even after every file had been deleted and the server restarted.

**Cause.** After one write was refused, smaller ones took what was left. The journal then waited for room, and discards wait for the journal.

**Fix.** For ten minutes after it has met a quota, a server holds no more than it did then. That leaves the journal whatever the refused write did not take.
If that write was itself tiny, the journal can still have to wait until the quota is raised. `--capacity` below the quota avoids that.

**Test.** `block`: `TestSmallerWritesDoNotTakeTheLastOfAQuota`. Case: `quota-survives-a-restart`.

**Cost.** A raised quota is noticed only after ten minutes or a restart.
