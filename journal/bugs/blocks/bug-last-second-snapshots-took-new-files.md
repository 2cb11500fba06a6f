# Snapshots from a block disk's last second took the only copies of new files

**Found by** reading the fixes for old and empty disks.

**How it showed.** Every block server was started on a snapshot that lacked only the last file. New files were placed there, and gave `EIO` once the right disks returned together.

**Cause.** An old disk was known only by its tally, and the stored tallies are a second behind.

**Fix.** What was written in that second is at the end of an arena that is lent or spare. Before the leader uses a server that has restarted, it compares those ends with what was published, and a disk that falls short stands in. That reads no data, unlike [an earlier attempt](../store/open-old-disks-that-are-still-believed.md), and adds nothing to a write.

**Test.** `TestWritesWaitWhileEveryDiskLacksTheLastFile`. Case: `last-second-block-disks-take-no-only-copies`.

**Cost.** A restart reads every partition once for each such arena of the server. While a partition is down, the server [stands in](../../decisions/first-disks-and-last-seconds.md).
