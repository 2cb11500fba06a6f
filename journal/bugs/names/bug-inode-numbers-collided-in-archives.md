# Archives took different files for links to one

**Found by** an independent test of the mount.

**How it showed.** `cpio -H newc` of a tree of hard-linked files exited with 0, and 90 of 200 names came back with other bytes. With 48 partitions,
npm's `tar` did the same to 34 of 300.

**Cause.** An inode's number is its partition in the top 16 bits, and a serial. Every partition counted from the same start, so the low 32 bits
collided systematically. From partition 32 on the numbers pass 2^53, and neighbours round to one double.

**Fix.** Each partition's serials start far from the others' in their low 32 bits. High partitions use only the serials that a double holds exactly.
Files that were made before keep their numbers, since programs remember those, and so can still collide. So can those of `bench populate`, as doubles.

**Test.** `meta`: `TestInodeNumbersStayApartIn32BitsAndAsDoubles`. Cases: `cpio-keeps-linked-files-apart`, `inode-numbers-fit-a-double`.

**Cost.** None.
