# Snapshots: the design, and the state of the work

**There are no snapshots in this release.** The layer that keeps old values of keys is written and tested, in commit `48cdbc19`. Commit `ac11ac83` took it out again, since nothing yet keeps the pieces that old extents name, and nothing shows a snapshot on a mount.

## The problem

A scene that is overwritten in place comes back only by restoring a whole second cluster. The trash has deleted names, and not old bytes.
A snapshot must be one instant across all partitions, take under a second at any size, and cost the main job under 2% when unused.

## Invariants

1. What a listed snapshot shows never changes.
2. One transaction rewrites the list of snapshots in every partition, and every change to the tree compares the list in each partition that it changes. So each change falls wholly before a snapshot or wholly after it.
3. At snapshot S, a key had the value of its first history row numbered S or more, or else has the same value still. A row is dropped only when no listed snapshot would read it.
4. A piece has an `Owner` for as long as any extent names it, live or in history.

## What is built

`internal/fs/history` in that commit keeps invariants 2 and 3. It wraps a `kv.Tx`, so the rules of `namespace` need not change to write or to read.

| Part | What it does |
|---|---|
| `Take`, `Delete` | Rewrite one key in each partition |
| `Keeping` | Saves a key's old value at its first change after a snapshot. A key that comes and goes between two snapshots leaves no row. |
| `At` | Reads as of a snapshot, and gives `ESTALE` once that is deleted |
| `Prune`, `Changed` | Drop the rows of a deleted snapshot, and list the keys that differ between two. Both cost what has changed. |

Its tests compare every snapshot and every difference with a model while snapshots are deleted in random order, and move entries between partitions while snapshots are taken.

In that commit the store wraps every `Update` in `Keeping`, so no background writer can miss it, and the simulation's `features` mix takes, deletes and prunes snapshots under its faults.
Once everything has been deleted, each listed snapshot must show the rows that it showed when new, with no dangling entry or link, and extents that add up. 80 seeds passed, and one failed as it should with the saving of deletes patched out.
That judges metadata only: the bytes that the extents name are still freed. Nor is a snapshot yet compared with the recorded history of calls.

## The cost of taking one

This was measured first, since it decides whether the design can work. `TestTheCostOfTakingASnapshot` runs the real servers and clients on virtual time, with 1 ms for a message and 1 ms for a sync, and with the mounts' changes going through `Keeping`.
48 writers create, write and rename about 2,200 files a second, and a quarter of them keep transactions prepared across partitions. Each row is 12 snapshots, 200 ms apart.

| Partitions | A snapshot takes | Attempts | A file's median, without and with | The slowest file, without and with |
|---|---|---|---|---|
| 4 | 31 to 61 ms | 3 to 7 | 19.7 and 19.2 ms | 60 and 108 ms |
| 16 | 46 to 80 ms | 4 to 7 | 18.2 and 19.2 ms | 46 and 131 ms |

So a second is ample, but the slowest files wait as long as the snapshot does. Three commits were expected, and it takes many more, because a busy partition refuses to prepare, and the transaction claims its key only in the partitions that have refused.
Claiming the list in every partition before the first attempt should bring that down. Virtual time leaves out the processors, and this was not run on real machines.

Unused, `Keeping` adds one read of a cached key to each change. While a snapshot is listed, the first change to a key adds two reads and two writes, and later ones a read.
A new file has four such keys with its rename, which is too much for the main job. It needs the number of the first snapshot that can see an inode in its record, so that the keys of a newer inode are skipped.

## Rules for the other features

None of these is built, but for the wrapper.

| Meets | Rule |
|---|---|
| A piece's death | When a file drops a piece's last extent and its history still names the piece, the piece goes to a hidden inode, as a truncation gives it to the trash. The pruner drops it from there with the last such history row. |
| Compaction | It repoints the file's history extents in the transaction that repoints the live ones. It may split a piece only around the bytes that neither kind names. |
| Sweeps, the scrubber, healing, proofs | Nothing changes, since every kept piece is in an ordinary extent of some inode. |
| The trash | Its entries are not versioned, and its retention adds to a snapshot's. When a truncation gives pieces to the trash, history goes on naming them under the old inode, so the new one must record where they came from. |
| Background writers | Freeing, cuts, trash policies, fences of intents and fsck all change kept keys. The wrapper in the store's `Update` covers them. Compaction must go round it, and does not yet. |
| Fences | Nothing changes. A snapshot has published bytes only, and its readers take no delegation. |
| Backups | They include history. A restore verifies the hidden inodes as it does any other, and pauses the schedule. |
| Salvage | Numbers leap. Taking and pruning wait for fsck, and a snapshot that some partition lacks is marked as damaged. |
| fsck | It compares the lists of all partitions, checks that each history extent's piece has an `Owner`, and repairs through the wrapper. Damaged history gives `EIO`. |
| Full disks | Writers get `ENOSPC`, and no snapshot is evicted. Deleting a snapshot always works. |
| Reservations, totals, quotas | A snapshot holds no reserved room, and is charged to no directory. |
| Gateways | `.snapshots` has inode numbers of its own, or a gateway would take two versions for one file. |
| Scratch trees | Their inodes are seen by no snapshot. A file that leaves one becomes visible, and a directory gets `EXDEV`. |

The other way to keep pieces is a count of history extents in each `Owner`. It needs no hidden inode, but then the sweep, the digests of extents, the scrubber, the proofs and fsck must each learn to read history, and one that forgets loses data in silence.
Neither has been tried.

## Next

1. Keep pieces (invariant 4), with a test that snapshots, truncates, repacks, expires the trash, and reads.
2. Have the simulation read each snapshot's bytes, and compare it with the history of calls at its instant.
3. Skip new inodes, and measure the main job.
4. Then the mount, the schedule and the command line. No key's recall tells a kernel that a snapshot's name has come or gone, so it must not cache those names.
