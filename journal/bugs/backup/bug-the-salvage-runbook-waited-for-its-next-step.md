# The runbook for a salvage waited for its own next step

**Found by** an independent test of restores.

**How it showed.** Pieces had been compacted since the backup, while a block server was down. Step 6 of [the runbook](../../../docs/runbooks/meta-majority-lost.md) says to wait until no server is catching up, and two still were after 400 s.

**Cause.** They waited for the repair, which is step 7. `status` said so, but the step's `jq` hid that line.

**Fix.** Step 6 says when to stop waiting. The programs are unchanged.

**Test.** Case: `salvage-runbook-ends-after-a-degraded-compaction`.

**Cost.** None.
