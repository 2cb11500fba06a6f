# One task reserved all the disks within a quota of 100 MB

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Eleven calls of `fallocate` for 90 MB were granted in turn, and another show got `ENOSPC`.

**Cause.** Each was weighed against a total that lacked the earlier ones. Totals trail by a second, and a reservation takes no time.

**Fix.** A reservation of over a 16,384th of what a quota has left carries its own amount up through that quota, and compares the total, in its own transaction. To remember grants in a leader's memory, or to hurry the totals first, would still have let tasks on other partitions share the same room.
Smaller ones are counted as writes are, so that a farm which reserves each frame does not take turns at one counter until its quota is nearly full.

**Test.** `TestReservationsThatComeTogetherShareWhatAQuotaHasLeft`, and `preallocating-job-meets-its-quota`.

**Siblings.** A delete still trails, so a task that reserves and deletes in turn needs the totals hurried each time. The ration of those second looks is now spent only by one that ends in a refusal.
