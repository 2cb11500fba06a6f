# A failed write let the kernel clear another node's append

**Found by** an independent test of [the fix for a node's own zeros](bug-zeros-over-a-nodes-own-append-were-lost.md), which caused it.

**How it showed.** A write beyond the end failed in an outage, and the file stayed open. An `O_DSYNC` write beside a map then turned another node's synced append to zeros, 16 times in 40.

**Cause.** The dropped write still counted towards the mount's reach, below which no byte is doubted.

**Fix.** When a draft forgets pieces, the reach falls to the file's size.

**Test.** `client`: `TestAWriteThatWasDroppedLeavesNoReach`. The case `synced-write-beside-a-map-spares-appends-after-a-failed-write` then lost none of 120.

**Cost.** None known.
