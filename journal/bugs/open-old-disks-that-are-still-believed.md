# Old disks that are still believed

**Found by** reading the fixes for old and empty disks.

| Suspicion | Outcome |
|---|---|
| Whole machines are put back with their notes | No fix is possible: [no message differs](../../docs/store.md#when-every-disk-goes-back) from those after a power cut. |
| A failure domain with most of the metadata servers goes back, while the rest are down | Open. It cannot be told from a power cut in that domain after the rest were lost, so a fix would make that wait for an operator. |
| A disk of format 1 that `7e310c6` migrated has lost its gaps | No fix is possible, since they are stored nowhere else. Empty a server that missed a restore under format 1. |
| A block server in a container starts on a bare mount point | [Fixed](bug-bound-mount-points-passed-for-disks.md). |
| One arena that is whole nowhere keeps every new disk a stand-in | Left. Writes wait only if no other disk has room, and `status` then asks for `fsck --repair`. |
| A witness counts as having outlived a server whichever boot it met | No fault found. Its process has run on since that boot, so it has forgotten no later mark. |
