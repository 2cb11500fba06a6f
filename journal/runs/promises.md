# The promises, checked under faults

A model that wrote none of Paddock listed what the brief and the manual promise. It recorded what programs sent to six real mounts and what they got back while nodes failed, and held that record to each promise.
The verdicts and causes here are model-labelled. [recorder-runs.md](../recorder-runs.md#seeds-7401-and-later) lists every run with its commit, and describes the recorder.

**One promise failed: [an incomplete file replaced a good one](#the-loss).** Nothing else was lost, and no other answer was wrong.

## Each promise

The runs made 150,437 calls under 237 faults. The numbers count the calls or events that each check judged.

| Promise | How it was checked | Judged | Verdict |
|---|---|---|---|
| **1. Durable:** a confirmed create, rename, unlink, `fsync` or `close` outlasts crashes and the loss of a minority. | Each confirmed frame is looked for on other mounts, and on a new one at the end. | 2,440 | Holds |
| It outlasts power loss. | Servers' filesystems are shut down unflushed, with their notes, or fail under them. | 12 | Holds |
| It outlasts the loss of a block server, and rot is never read. | Bytes are flipped in pages of one server, beside the other faults. Lost disks are under promise 6. | 2,246 | Holds |
| **2. Linearizable** names | All mounts race over five names, and a search finds an order that explains the answers. | 36,098 | Holds |
| One exclusive create wins, and a listing is whole. | All mounts race for new names in one directory. | 10,088 | Holds |
| Moves make no loop, and are whole across partitions. | Directories are moved into each other. A tree is also changed one call at a time from any mount, and compared with a model. | 2,353 | Holds |
| An `open` after a `close` sees the data, and a `write` is never seen in part. | Each value is written once. A read may be neither older than a confirmed write nor a mixture. | 63,135 | Holds |
| No cache is stale: names, attributes, ACLs, inputs, and the cache on disk. | Things lie still until they are cached, and then change. | 16,950 | Holds |
| Appends never overwrite each other. | All mounts append to shared logs, and follow them. | 12,543 | Holds |
| Locks exclude across nodes, and show the last holder's bytes. | Three kinds of lock each guard a value. | 1,817 | Holds |
| Shared maps are coherent, and SQLite works. | Mounts store to one page, and add numbered rows. | 2,201 | Holds, with [false errors](#false-errors-and-stalls) |
| **3. Fenced:** nothing takes effect after a fence or an `EIO`, and a failed write is whole or absent. | Each failed change has its fence or its error as a deadline. | 1,448 | Holds |
| A paused mount's changes fail when it wakes, and a held mount changes nothing. | Changes that waited out the fence, or came before the rejoin, must fail. | 100 | Holds |
| A silent mount is fenced in time. | `status` must show the fence within one and a half leases, if no metadata server was hurt. | 8 | Holds |
| An incomplete file replaces no other. | A task ignores its errors, and any mount renames its file over the last version. The count is of renames that were refused. | 60 | **[Fails](#the-loss)** |
| **4. Honest:** nothing succeeds without a majority. | Changes that began while every set lacked a majority must not succeed before it is back. | 117 | Holds |
| **5. Repairable:** crashes leave no finding, and all space comes back. | `fsck --verify-data` runs after each load, after the deletion of everything, and on each restored backup. See also [the scripts](#two-scripts). | 22 | Holds |
| **6. No amnesia** | Servers come back with old or empty disks, some with their notes gone back too, and up to a minority of each set at once. | 24 | Holds |
| A forgetful server does not outvote one that remembers. | Some servers miss changes, as many others forget them, and those start without the rest. | 4 | Holds |
| A snapshot is of one instant, and never changes. | Trees, frames and values are read in it from any mount, again and again. Each must fit a moment of its `create`. | 968 | Holds |
| `snapshot diff` misses no change, and a deleted snapshot is gone. | The output is compared with two walks. | 32 | Holds |
| A backup restores to one moment, with no repair. | It is taken under the faults, restored, and read like a snapshot. | 4 | Holds |
| The trash keeps every version. | Each version must end up live or in the trash, once. | 893 | Holds |
| A quota drops no accepted write, and does not refuse early. | Quotas are filled from all mounts, and the files are read back. | 94 | Holds |
| An exact `du` is right. | It is compared with a walk at the end. | 72 | Holds |
| Reserved room can be written on full disks. | One mount allocates, and another writes. The count is of writes just after an allocation had failed. | 18 | Holds |

## Two scripts

| What it does | Runs | Verdict |
|---|---|---|
| All the servers of one fixed set, or a majority while the rest are down, come back on old or empty disks, with or without their notes. The other set runs on. | Nine forms at `1212523b`, with sets of three and of five | Holds. The set's files gave `EIO`, or no mount started. With the right disks back, every file was there. |
| Every node is killed in mid-write, three times. Each time fsck is killed once, and then run with `--repair --verify-data`. | One at `1212523b`, with 278 confirmed files | Holds. No repair found anything, and all space came back. |

## The loss

In seed 7410 a task wrote a file in parts, and its mount published the first part just as the metadata servers were hurt. The outage outlasted the mount's patience, so the other parts were dropped and `close` gave `EIO`.
The task ignored that, as a shell does, and renamed the file over the last version. The rename succeeded, and another mount read only the first part.

A script shows it every time, on `b2a424cb` and `3744b583`. It drops the metadata servers' answers to one mount, so that a publication commits and the mount never hears of it. If the requests are dropped instead, the rename is refused.
The mount reports its loss with the last version of the file that it knows. The servers take the later version for another writer's work, and so cease to count the loss.

## False errors and stalls

The machine was overloaded throughout, with a load average of 170 to 1,800, and up to 60% of its processors' time stolen. So these times say little of the product.

| What was seen | Seeds | Cause |
|---|---|---|
| Four `EIO`s for the users of a shared map | 7402 | Each followed the fence of another user: the open bug `death-after-a-look-fails-no-map`. |
| One `EIO` from an `fsync`, after the fence of a mount that had only a read-only map and an `O_RDWR` descriptor | 7410 | The manual lists that for a node that needs over 2 s to read `/proc`. We did not prove that this one did. |
| 112 calls still waited 20 s after the last fault, and two mounts lost three epochs while no fault touched them. | 7403, 7411 | Four cores could not carry the load, and a rejoin took over 20 s. We did not trace each call. |
| A dead mount's fence took 10 to 12 s at the default lease. Small saves stalled for up to 3.9 s when a metadata server was killed. | 7411 | The first meets the promised 15 s. The second misses the target of 2 s. |
| On fixed sets, a dead mount's fence took over 40 s. | 7406 | Both sets lost servers meanwhile, and a fence needs every partition. The last 10 s had no fault. |

## What was not checked

- **Rates and sizes:** 40,000 files a second, 800 mounts, 300 million files, 20,000 creates a second in one directory, job starts, the rate of frames, and the speed of the scrubber and of fsck. These runs had six mounts and a few thousand files.
- **Clocks and machines:** every node shared one kernel, Linux 7.3, and one clock. A power cut was the shutdown of a server's ext4 with no flush, and so lost nothing from a drive's own cache.
- **The repair of damage:** fsck never had anything to repair, so only its silence was checked. Salvages were not run.
- **Other subjects of the manual:** credentials and revocation, upgrades, gateways, containers, io_uring, LMDB, full metadata disks, raw devices, the schedule of snapshots and scratch directories, and the limits in [posix.md](../../docs/posix.md#limits).
- **The README's known issues:** the loads avoid them, or the checks excuse them. Maps on a paused or fenced mount are among those.
