# Changes that waited for one partition stopped a mount's changes in all

**Found by** an independent test of the store.

**How it showed.** One partition had no majority, and a mount had 200 files there with unpublished writes. A create in a healthy
partition still waited after 30 s.

**Cause.** An epoch's 128 slots for receipts were one pool for all partitions, and a waiting change holds its slot.

**Fix.** Each partition has its own 128. Receipts were already stored by partition.

**Test.** `lease`: `TestChangesThatWaitForOnePartitionLeaveSlotsForTheOthers`. Case: `stuck-changes-spare-other-partitions`.

**Cost.** One mount can have more changes under way. No change of format or protocol.
