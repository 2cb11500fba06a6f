# Old copies of block disks took the only copies of new files

**Found by** an independent test of the fix for [late disks](bug-new-files-went-to-bare-mount-points.md).

**How it showed.** Three ways, each of which gave `EIO` for confirmed files once the right disks were back. The block servers started on old snapshots, and took writes.
One started on what it had left under its mount point long before. And a server that had been away dropped its copies in favour of two mount points.

**Cause.** A disk was known by its ID alone, which a snapshot shares. The ID of the disk before was trusted for ever. And only placement asked whether a disk was sure to stay, while dropping did not.

**Fix.** A disk counts the syncs that add to it, and the leader stores that tally each second. One that starts with less stands in, as an empty one does. The disk before counts only while another stands in for it.
The first try still lost a file, because the copy of a disk that had been idle passed for it. So an idle tally rises at each start, and each minute.
No copy is dropped in favour of disks that are less sure: it is listed again instead. Waiting for a proof to find a disk old was weighed, but that takes hours, and writes would go there meanwhile.

**Test.** `sim`: `TestWritesWaitWhileEveryDiskIsAnOldCopy`, `TestAServerThatReturnsKeepsTheOnlyCopyOnAnOlderDisk`. Cases: `old-block-disks-take-no-only-copies`, `old-mount-point-is-a-stand-in`, `stand-ins-do-not-replace-the-last-real-copy`.

**Cost.** A new kind of record in a block server's journal, of 17 bytes a sync, and a sync a minute on an idle disk. One transaction a second while anything is written. New last fields in a server's record and description.
