# A rebuild that just fitted filled the disks

**Found by** a tester of the rule for room, in 5 runs of 5. No release had it in this form.

**How it showed.** Four metadata servers were 64% full, and one was lost. Two of the others then filled their disks, and creates gave `ENOSPC` for good.

**Cause.** Where no server had room for a replica twice, it went to one that kept only its reserve. A compaction needs about one more replica.

**Fix.** Such a server must keep the reserve or the largest replica, whichever is more.

**Tests.** `rebuild-that-just-fits-fills-no-disk`, and `TestAReplicaThatFitsOnlyOnceLeavesRoomForACompaction`.
