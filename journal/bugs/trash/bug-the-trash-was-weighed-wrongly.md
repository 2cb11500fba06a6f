# The trash gave up too much, or nothing

**Found by** an independent test of the trash.

**How it showed.** At 87% full it gave up ten shots where two would do. When it alone held files that had been hard links across partitions, it weighed 0 bytes, and writers got `ENOSPC` for good.

**Cause.** Entries were grouped by age, and a group went whole. An entry whose inode lay in another partition kept the weight that it had when it was deleted.

**Fix.** Groups are cut by weight, each 1/512 of a partition's trash at most. Such an inode is read if it had other names (`reclaim/trash_weigh.go`).

**Test.** `TestWhatWasDeletedInOneMomentIsGivenUpInSmallParts`, `TestTheTrashWeighsAFileWhoseOtherNameWentLater`. Cases: `trash-gives-up-only-enough`, `trash-of-linked-files-gives-way`.

**Cost.** A pass sorts its entries. Each deleted hard link across partitions costs it a read, and 2 ms more of rest.
