# The trash

Eviction, which this entry describes, [has since been deleted](trash-keeps-its-time.md).

**Problem.** A deleted shot was gone in three seconds, so the filesystem was fit only for output that could be rendered again.
A trash had to add no round trip, cost nothing where it is unused, and leave creates in one directory free of conflicts.
The options below were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a deleted name? | A second kind of entry in its own directory, with a link back from the inode | The list of unlinked inodes: keyed by inode, so no listing by path and no hard links, and its reader frees whatever it finds. A hidden directory: every unlink would cross partitions. |
| How is a policy inherited? | A copy in each directory, handed down by leaders from stored requests | Reading the ancestors: a trip to another partition for each level of each delete. Copying only at mkdir: misses what exists or is moved in. A walk by the command: stops at others' directories, and at a crash. |
| `O_TRUNC` | The extents move to a new inode, whole pieces at a time, behind the Cut that truncations already have | Swapping inodes breaks open files and hard links. Sharing pieces breaks the reverse map. |
| Expiry, size, oldest first | Each leader passes over its trash, at a pace that falls as it grows | Indexes by expiry and by age, and counters: three more writes for each delete, and three more things for fsck to square. |
| Restoring a tree | The command walks it, and each entry is one checked change | One call on the servers: a cursor through a tree does not fit in a receipt. |
| How does a user ask? | Through the mount: changes by setxattr, listings by ioctl | All by ioctl: the kernel lets that through a read-only bind mount. |

`rm -r` changes each directory's mtime before it removes the directory. So every entry records the mtime from before it, and the oldest one that is restored gives it back.
An ordinary read of that key would have made every unlink conflict with every create, hence `kv.Peek`.

**Numbers.** One busy machine, 3 cores for the whole cluster, 800 small files in 8 directories, taken in turn:

| ms | No policy | A policy |
|---|---|---|
| Make them | 1109, 1065, 1149 | 1182, 1276, 1010 |
| `rm -r` | 808, 956, 941 | 726, 874, 1024 |

Restoring them took 528 ms, listing 2,427 entries 179 ms, and handing a policy to 421 directories 188 ms. The noise is above the 2% and 10% that were the aims, so these do not show those.

**A wrong guess.** Eviction first simply paused for ten seconds. But on a raw device the room of small files comes back only with compaction, a minute or two later,
by when most of the trash would have gone. It now counts what it has given up until the room shows, unless the disks are all but full.
A reader also found that a restore could revive another user's setuid program, or a hard link to a file that had since become private.

**Misses.** A metadata disk gets no earlier signal than its reserve, at which creates are already refused. Nothing was measured with millions of entries.
The seeded simulation and the torture do not use the trash; fixed scenarios do.

**`paddock rm`.** The command walks the tree and sends 200 names at a time, which the servers unlink by the usual rule. A walk on the servers would not know the caller's mount points.
In one run on a busy machine it removed 202,976 entries into a trash in 6.9 s. A million were not tried. It shows a count and no bar, since nothing knows a tree's size.
That call went round the kernel's checks, and [was taken out](../bugs/trash/bug-rm-and-trash-went-round-the-kernel.md).
