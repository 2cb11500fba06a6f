# The outage of a partition without trash renewed no other's

**Found by** reading the code.

**How it showed.** A deleted tree lay below a directory whose partition had never had trash. That partition was down for longer than the trash's time, so nobody could restore the tree, and it expired as the partition returned. Also, nothing expired while any partition took over a second to answer.

**Cause.** Only a partition with trash of its own noted when it served. And all were read within one second, or not at all.

**Fix.** Every partition notes that, from the first `trash set` on. One that is found not to, before anything expires, begins then, and that counts as an outage. A filesystem without a trash still writes nothing while it is idle. The partitions, and a majority of the clocks, get 10 s to answer.

**Test.** `TestTheTrashOutlastsTheOutageOfAPartitionThatHasNone`, `TestTheTrashExpiresBesideSlowPartitions`.

**Cost.** One small write every 5 s in every partition, once there is a trash. What is in the trash at the upgrade may be kept for its full time once more.
