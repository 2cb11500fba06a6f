# A view of two partitions could miss a change whose deadline had passed

**Found** by reading, in the review of the leader's reads. A test of the store shows it every time. It was not shown through a mount.

**How it showed.** A view read a key, which a change with a deadline had put in a slow log. The deadline passed, and the change's caller moved on and changed a key in another partition. The view then read that key, and returned the later change without the earlier.

**Cause.** Only a read waited for a change that was past its deadline. Validation ordered the view before every uncommitted change, which is wrong for one whose deadline has passed since the read.

**Fix.** Validation waits for such a change, and the view runs again. A view that holds as of its last read keeps to one log, whose order is enough.

**Test.** `TestAViewOfTwoPartitionsThatOutlastsADeadlineSeesTheUpdate`.
