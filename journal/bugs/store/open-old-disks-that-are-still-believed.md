# Old disks that are still believed

**Found by** reading the fixes for old and empty disks.

| Suspicion | Outcome |
|---|---|
| Whole machines are put back with their notes | No fix is possible: [no message differs](../../../docs/store.md#why-no-server-can-know) from those after a power cut. The operator must run `paddock restore` where the authority is. |
| A failure domain with most of the metadata servers goes back, while the rest are down | Open. It cannot be told from a power cut in that domain after the rest were lost, so a fix would make that wait for an operator. |
| A disk of format 1 that `7e310c6` migrated has lost its gaps | No fix is possible, since they are stored nowhere else. Empty a server that missed a restore under format 1. |
| A server's very first start is on a bare mount point | [Refused](../../decisions/first-disks-and-last-seconds.md) if `/etc/fstab` lists the disk. If nothing on the machine says that a disk belongs there, the directory is the one that the operator chose. |
| A block server in a container starts on a bare mount point | [Fixed](../mounts/bug-bound-mount-points-passed-for-disks.md). |
| One arena that is whole nowhere keeps every new disk a stand-in | Left. Writes wait only if no other disk has room, and `status` then asks for `fsck --repair`. |
| A witness counts as having outlived a server whichever boot it met | No fault found. Its process has run on since that boot, so it has forgotten no later mark. |

## Block disks that go back by under a second

A snapshot that lacks the last piece of an arena [is now known](../blocks/bug-last-second-snapshots-took-new-files.md). That [holds while a partition is down](../../decisions/first-disks-and-last-seconds.md) too. It also [holds for an arena that was retired within that second](../../decisions/old-disks-each-with-its-end.md).

A copy that lacks nothing [is known on a bare mount point](../blocks/bug-an-exact-copy-on-a-bare-mount-point-was-trusted.md). So is [one that takes the original's place under a running leader](../blocks/bug-exact-copies-in-place-took-the-only-copies.md). Any other cannot be told from a disk that was moved on purpose. One such disk is enough for new files to be placed.
Those give `EIO` if the right disks then return all together. Nothing is destroyed: the right disks are known to be behind, and every file is there if they return in turn.

These came before the fix:

| Attempt | Outcome |
|---|---|
| Every restarted server stands in until it is proved. Committed as "Try: let every restarted block server stand in", and reverted. | The case holds. But after any power cut no file could be written until a server had read all it holds: 28 hours for 20 TB at 200 MB/s. |
| A note beside `cluster.json`, as metadata servers keep | Not built. Every write of all a host's disks would wait for a sync of its system disk. |
| Each publication stores its copies' tallies | Not built. It adds two rows to each, and after a restart writes would need every partition. A server that was idle for that second passes all the same. |

This came after it:

| Attempt | Outcome |
|---|---|
| Any file with another inode number or time of birth stands in, and is accepted only while some other server is sure. | The case holds. But after all the disks were moved on purpose, no file could be written, and nothing would have ended that. It needs a command by which the operator accepts a disk. A snapshot of a volume keeps both numbers, and would pass all the same. |
