# Quotas lapsed in a sound set while another was down

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** A job made over 360 files under a quota of 50. After a busy set had died, `du` hung too.

**Cause.** A state was announced to the partitions in order, 16 at a time under one deadline, so absent ones took every place. The roll-up read its counters in a view, which waits for any addition that the dead set had prepared, and it gave the whole round back when one partition failed.

**Fix.** Each pair of partitions copies states by itself. The roll-up plans from a snapshot that waits for nothing, and a round does not wait for a slow transaction. A directory that needs an absent partition waits for it, and each server finds that absence out once. After a failure a directory goes in a batch an eighth the size, so one that is locked is soon alone.
The batch is not halved in place, as other jobs' are: a transaction that timed out may have been committed, and to carry its amounts again would make a total too high for a moment. Both scripts now stop at 61 files.

**Test.** `TestAQuotaHoldsAfterABusySetHasDied`, `quota-holds-while-another-set-is-down` and `quota-holds-after-a-busy-set-dies`.

**Siblings.** Every backlog's scan waited for prepared changes too, and so did the reading of unlinked inodes, `du`'s ranking and the count after an upgrade. None does now.

**A mistake on the way.** The Lookout hears of a change as it is prepared, and the first version took that for its commit. An amount or an unlinked file could then wait five minutes for the next scan. No test of totals saw it, since `du` hurries them. The simulation's first schedules with backlogs did. A backlog now offers such a row again once the change is decided (`TestTotalsAndFreeingEndByThemselvesThoughCommitsAreSlow`).
