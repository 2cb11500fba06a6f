# The promises, checked under faults

A model that wrote none of Paddock listed what the brief and the manual promise. It recorded what programs sent to six real mounts and what they got back while nodes failed, and held that record to each promise.
The verdicts and causes here are model-labelled. [recorder-runs.md](../recorder-runs.md#seeds-7401-and-later) lists every run with its commit, and describes the recorder.

There were two rounds. The first ran on builds from `b2a424cb` to `14dee916`, and found one loss: [an incomplete file replaced a good one](#the-loss). `f3c88712` cures it.
**The second ran on `281d2dbe`, and found no loss and no wrong answer.** It did find [false errors and stalls](#false-errors-and-stalls). We put [four other alarms](#alarms-that-we-put-down-to-the-checks) down to the checks themselves, and one of those cannot be proved.

## Each promise

The first round made 305,216 calls under 419 faults, and the second 173,369 under 203. The numbers count the calls or events that each check judged, and a small one is weak evidence.
In the first round, one history of names was too hard for the search.

| Promise | How it was checked | First round | At `281d2dbe` | Verdict |
|---|---|---|---|---|
| **1. Durable:** a confirmed create, rename, unlink, `fsync` or `close` outlasts crashes and the loss of a minority. | Each confirmed frame is looked for on other mounts, and on a new one at the end. | 5,122 | 3,644 | Holds |
| It outlasts power loss. | Servers' filesystems are shut down unflushed, with their notes, or fail under them. | 16 | 18 | Holds |
| It outlasts the loss of a block server, and rot is never read. | Bytes are flipped in pages of one server, beside the other faults. Lost disks are under promise 6. | 2,246 | 2,970 | Holds |
| **2. Linearizable** names | All mounts race over five names, and a search finds an order that explains the answers. | 51,967 | 47,959 | Holds |
| One exclusive create wins, and a listing is whole. | All mounts race for new names in one directory. | 20,442 | 17,177 | Holds |
| Moves make no loop, and are whole across partitions. | Directories are moved into each other. A tree is also changed one call at a time from any mount, and compared with a model. | 8,100 | 3,903 | Holds |
| An `open` after a `close` sees the data, and a `write` is never seen in part. | Each value is written once. A read may be neither older than a confirmed write nor a mixture. | 117,269 | 70,199 | Holds |
| No cache is stale: names, attributes, ACLs, inputs, and the cache on disk. | Things lie still until they are cached, and then change. | 52,345 | 11,340 | Holds |
| Appends never overwrite each other. | All mounts append to shared logs, and follow them. | 33,129 | 15,013 | Holds |
| Locks exclude across nodes, and show the last holder's bytes. | Three kinds of lock each guard a value. | 2,873 | 3,657 | Holds |
| Shared maps are coherent, and SQLite works. | Mounts store to one page, and add numbered rows. | 4,344 | 1,932 | Holds, with [false errors](#false-errors-and-stalls) |
| **3. Fenced:** nothing takes effect after a fence or an `EIO`, and a failed write is whole or absent. | Each failed change has its fence or its error as a deadline. | 2,237 | 612 | Holds |
| A paused mount's changes fail when it wakes, and a held mount changes nothing. | Changes that waited out the fence, or came before the rejoin, must fail. | 122 | 63 | Holds |
| A silent mount is fenced in time. | `status` must show the fence within one and a half leases, if no metadata server was hurt. | 9 | 2 | Holds |
| An incomplete file replaces no other. | A task ignores its errors, and any mount renames its file over the last version. The count is of renames that were refused. | 138 | 28 | **[Failed](#the-loss)** until `f3c88712`, and now holds |
| **4. Honest:** nothing succeeds without a majority. | Changes that began while every set lacked a majority must not succeed before it is back. | 762 | 65 | Holds |
| **5. Repairable:** crashes leave no finding, and all space comes back. | `fsck --verify-data` runs after each load, after the deletion of everything, and on each restored backup. See also [the scripts](#two-scripts). | 37 | 20 | Holds |
| **6. No amnesia** | Servers come back with old or empty disks, some with their notes gone back too, and up to a minority of each set at once. | 46 | 31 | Holds |
| A forgetful server does not outvote one that remembers. | Some servers miss changes, as many others forget them, and those start without the rest. | 13 | 13 | Holds |
| A snapshot is of one instant, and never changes. | Trees, frames and values are read in it from any mount, again and again. Each must fit a moment of its `create`. | 3,017 | 999 | Holds |
| `snapshot diff` misses no change, and a deleted snapshot is gone. | The output is compared with two walks. | 138 | 44 | Holds |
| A backup restores to one moment, with no repair. | It is taken under the faults, restored, and read like a snapshot. | 5 | 2 | Holds |
| The trash keeps every version. | Each version must end up live or in the trash, once. | 3,263 | 854 | Holds |
| A quota drops no accepted write, and does not refuse early. | Quotas are filled from all mounts, and the files are read back. | 386 | 223 | Holds |
| An exact `du` is right. | It is compared with a walk at the end. | 135 | 81 | Holds |
| Reserved room can be written on full disks. | One mount allocates, and another writes. The count is of writes just after an allocation had failed. | 18 | 0 | Holds in the first round. No such write came about in the second. |

## Two scripts

| What it does | Runs | Verdict |
|---|---|---|
| All the servers of one fixed set, or a majority while the rest are down, come back on old or empty disks, with or without their notes. The other set and the block servers run on. | Nine forms, with sets of three and of five, at `1212523b` and at `281d2dbe` | Holds. The set's files gave `EIO`, or no mount started. With the right disks back, every file was there. It missed the loss of `rolled-back-set-loses-nothing`, which needs the block servers to be down. |
| Every node is killed in mid-write, three times. Each time fsck is killed once, and then run with `--repair --verify-data`. | One on the default shape at each of those commits, and 24 on fixed sets at `281d2dbe` | No repair found anything. It held on the default shape, and 16 times on sets. Two runs confirmed too few files, and six raised [an alarm](#alarms-that-we-put-down-to-the-checks). |

## The loss

In seed 7410 a task wrote a file in parts, and its mount published the first part just as the metadata servers were hurt. The outage outlasted the mount's patience, so the other parts were dropped and `close` gave `EIO`.
The task ignored that, as a shell does, and renamed the file over the last version. The rename succeeded, and another mount read only the first part.

A script showed it on `b2a424cb` and `3744b583`. It drops the metadata servers' answers to one mount, so that a publication commits and the mount never hears of it. If the requests are dropped instead, the rename is refused.
The mount reported its loss with the last version of the file that it knew. The servers took the later version for another writer's work, and so ceased to count the loss.

Seed 7414 aimed at this, and lost five files. After the cure, seeds 7419 and 7422 ran the same faults and lost none. The script is now `unanswered-publication-excuses-no-later-loss`, and our own copy holds on `281d2dbe` in its three forms.

## False errors and stalls

The machine was overloaded throughout, with a load average of 100 to 1,800, and up to 60% of its processors' time stolen. So these times say little of the product.

| What was seen | Seeds | Cause |
|---|---|---|
| Nine errors for the users of a shared map | 7402, 7421 | Each followed the fence of another user: the open bug `death-after-a-look-fails-no-map`. |
| Two `EIO`s from an `fsync`, on a file that other mounts only mapped read-only, beside an `O_RDWR` descriptor | 7410, 7429 | The mount logged that a node may have lost its stores. The manual lists that for a fenced node that needs over 2 s to read `/proc`. **We did not prove that these did.** |
| One `EIO` from an `msync` | 7417 | Other mounts had run out of patience with stores to that map. |
| Twelve commits of SQLite in WAL mode waited over 20 s after the last fault, and up to 105 s in all. | 7417, 7421 | They match `sqlite-wal-goes-on-after-a-death`, though in 7417 no mount was killed or paused: some only ran out of patience. |
| The rename of a whole file waited 11 s, and gave `EIO`. | 7426 | Its writer's mount was paused within 20 ms of the `close`, and then fenced: `closed-empty-file-is-moved`. |
| A walk of a small tree took 44 s. | 7427 | We were running six more clusters and fourteen busy loops on the same cores. We did not trace it. |
| 112 calls still waited 20 s after the last fault, and two mounts lost three epochs while no fault touched them. | 7403, 7411 | Four cores could not carry the load, and a rejoin took over 20 s. We did not trace each call. |
| A silent mount's fence took 9 to 12 s at the default lease, in six faults. | 7411, 7426 | That meets the promised 15 s. |
| Small saves stalled when a server was killed: up to 3.9 s in five kills, and up to 0.6 s in four kills on `281d2dbe`. | 7411, 7426 | The target is 2 s. The later run had more cores, and its disks were in memory. |
| On fixed sets, a dead mount's fence took over 40 s. | 7406 | Both sets lost servers meanwhile, and a fence needs every partition. The last 10 s had no fault. |

## Alarms that we put down to the checks

| Alarm | Evidence |
|---|---|
| On fixed sets at `281d2dbe`, the script that kills every node said that 3 of 851 confirmed files were missing or wrong. | **That run kept no record, so its cause is not proved.** The script's six writers sent each name and its newline to one log in two writes, so two names could be joined. Five of 23 reruns failed in the same way, and all six of their missing names were such joins. No rerun lacked a real file. |
| Seed 7417: `mmap` gave `EINVAL`. | Python ignores a failed `fstat`, and then maps a length of 0. The call took the mount's patience, which ended just as that mount logged failed calls. |
| Seed 7418: `close` succeeded after a synced write had failed. | That was the descriptor's only write, it gave `EIO`, and no mount saw its bytes. The checker allowed this only for the one mount that usually has a short patience. |
| Seed 7427: a scrub found damage. | The recorder had cut the scrub's long list short, and takes that for damage. What is left lists only the copies that it had rotted, and the next scrub and fsck found nothing. Seed 7429 kept the whole list, and had no such alarm. |

## What was not checked

- **Rates and sizes:** 40,000 files a second, 800 mounts, 300 million files, 20,000 creates a second in one directory, job starts, the rate of frames, and the speed of the scrubber and of fsck. These runs had six mounts and a few thousand files.
- **Clocks and machines:** every node shared one kernel, Linux 7.3, and one clock. A power cut was the shutdown of a server's ext4 with no flush, and so lost nothing from a drive's own cache. Most of the later runs kept the disks in memory, where syncs are quick.
- **The repair of damage:** fsck never had anything to repair, so only its silence was checked. Salvages were not run.
- **Other subjects of the manual:** credentials and revocation, upgrades, gateways, containers, io_uring, LMDB, full metadata disks, raw devices, the schedule of snapshots and scratch directories, and the limits in [posix.md](../../docs/posix.md#limits).
- **The README's known issues:** the loads avoid them, or the checks excuse them. Maps on a paused or fenced mount are among those.
