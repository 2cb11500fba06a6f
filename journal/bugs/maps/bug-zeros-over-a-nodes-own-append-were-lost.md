# Zeros over a node's own append were lost

**Found by** an independent test of [the fix for a synced write beside a map](bug-a-synced-write-cleared-another-nodes-append.md), which caused it.

**How it showed.** A program appended a record, zeroed it in its map, and synced. Beside an idle `O_DSYNC` descriptor and threads in `fstat` and `futimens`, 10 records of 4,070 came back.

**Cause.** By the code, a late `stat` lowered the size that the kernel was thought to hold. The node's own bytes then counted as new space, whose zeros are taken for the kernel's.

**Fix.** No byte is doubted below the reach of the mount's own writes and stores. Filler does not count.

**Test.** The case `stored-zeros-survive-a-stat-and-a-utime`, which then lost none of 3,368. `client`: `TestOnlyAMountsOwnBytesCountTowardsItsReach` checks the reach, but not the mount's use of it.

**Cost.** None known. [Another node's bytes can still come back.](bug-stored-zeros-were-lost-beside-a-synced-descriptor.md)
