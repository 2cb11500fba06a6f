# A thread's second synced write cleared another node's append

**Found by** an independent test of [the fix for its first](bug-a-synced-write-cleared-another-nodes-append.md). `252704b` has it too.

**How it showed.** Beside a map, an `O_DSYNC` write by a thread that had written before turned another node's synced append to zeros, 8 times in 58.

**Cause.** `raiseSize` gives up while the latest writer is asleep, as it is in the very write that will clear the page. The kernel took the size all the same, but `doubtNewSpace` knew of no rise.

**Fix.** It doubts bytes up to the size that was offered, whether or not the kernel was seen to take it.

**Test.** Only the case `second-synced-write-beside-a-map-spares-appends`, which then lost none of 101. We have no Go test that forces it.

**Cost.** More pages are doubted, so [a program's zeros](bug-stored-zeros-were-lost-beside-a-synced-descriptor.md) may be lost in more cases.
