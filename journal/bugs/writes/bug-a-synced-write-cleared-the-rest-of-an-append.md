# A synced write into another node's append cleared the rest of it

**Found by** an independent test of the mount.

**How it showed.** A process keeps storing to a map of a file's first bytes. Another node appends a record, and 60 ms later this one rewrites the record's first half under `O_DSYNC`.
About one time in six the second half turns to zeros (`synced-write-into-an-append-spares-its-rest`).

**Cause.** Not traced. The kernel takes in no size during such a write, so `raiseSize` probably fails, and the page is loaded with bytes beyond the kernel's size. It clears those as it writes the page back.

**Tried first.** In a file that is both stored to and written through its pages, `doubtNewSpace` marked every byte of a read beyond the least size that the kernel may hold, as [for an allocation](../blocks/bug-an-allocation-cleared-another-nodes-append.md). The case then had no loss in 60 rounds.
That was not kept. `raiseSize` also fails when its visitor is slow, and [a mark that is made in error](../maps/bug-stored-zeros-were-taken-for-the-kernels.md) loses a program's stores of zeros.

**Fix.** That of [writes at a file's end beside a map](../maps/bug-writes-at-the-end-beside-a-map-cleared-a-record.md), which marks only what a write-back shows to have been cleared. The case then lost 0 records of 131, against 11 of 114.

**Test.** `TestZerosBeyondAShortWriteBackAreNotPublished`, and the case.

**Cost.** None beyond that fix's.
