# A fixed set that booted late joined another for good

**Found by** a tester, a model, with `late-set-keeps-its-share` and `late-set-fills-no-other-sets-disks`.

**How it showed.** After a power cut, one set's machines were over a minute late. All its partitions then moved to the other set, and filled those disks, so every create gave `ENOSPC`. Meanwhile `status` advised removing the late servers.

**Cause.** Each late server was marked lost, though nothing of a set without a majority can be rebuilt. Its size counted as zero, since no server that was up held it. Sets are known only by their servers, so the two were one from then on.

**Fix.** A server is not counted as missing while a partition of its set has no leader.

**What is left.** A set whose servers are lost one after another, each after the last was replaced, can still end on the servers of another. Those have room for it.

**Tests.** `TestASetThatIsLateKeepsItsPartitions`, and `status-says-that-a-late-set-is-needed`.
