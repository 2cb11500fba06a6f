# Every case, the formats and the record, near the end of level 2

## Cases

The cases of `cases/quick` held in the checks at `bdc2cd02`. Of the others that need no other kernel, 89 had held at `4b9a2165`, and the remaining 987 ran at about `bdc2cd02`.
Those ran 18 at a time on 16 cores, beside testers on the other 16, and each in a PID namespace of its own.

| Held | Failed, and listed | Failed, not listed | No verdict |
|---|---|---|---|
| 938 | 31 | 3 | 15 |

- **The three held when they were run again** at `08cee943`, outside a PID namespace. `leased-names-go-at-once` and `acls-cost-a-stranger-no-requests` count requests that the mount saves only in the machine's own namespace. `many-maps-outlast-a-short-outage` had failed all its 40 programs, and that was not traced.
- **Of the fifteen,** two needed a cgroup that the namespace hid, one met a fault other than the one that it tests, and the rest ran out of time. Four of those were run again, and held.
- **`locked-mapping-loses-no-update` is slower than it was.** On four cores it took 86 s and over 100 s, against 63 s at `b081fdbd`. Beside the other cases, all its workers once got `EIO`. No update was lost. It fits [the searches of `/proc`](../bugs/maps/open-searches-of-proc-are-slow-on-a-crowded-node.md), and was not traced.
- **Four expected failures held once:** `slow-uplink-saves-five-files`, `scanner-stalls-no-write-back`, `starved-task-writes-after-a-rejoin` and `input-stays-in-the-page-cache`. Nothing was done for them, so they stay listed.

## Earlier formats, and the upgrade

`every-format-opens-whole` stores one show with each of seven earlier programs, of formats 1 to 6. This release showed the same tree and bytes on each, and `fsck --verify-data` was clean.

A tester wrote `farm-with-fixed-sets-rolls-from-level-1`, which replaces the nodes of a loaded `b081fdbd` farm one at a time, goes back once, and finishes. It held in three runs, whose longest saves took 1.1, 1.2 and 1.7 s.
The snapshots, the quota, the trash and the older program's backup were whole. Its control, and a variant with eleven metadata servers that are killed, ran out of time.

## The record

A tester who wrote none of the product recorded 37 runs under faults, in new seeds from 9100 to 9155, all but one at `1fadb025`. They showed no lost data and no wrong answer. 22 held, and the rest had false errors or long waits, or showed a fault of the checker.
They led to [an open that failed beside a slow rename](../bugs/reads/bug-an-open-failed-beside-a-slow-rename.md), a starved bystander that held up every input, and [slow recalls on a crowded node](../bugs/maps/open-searches-of-proc-are-slow-on-a-crowded-node.md).

## Leads that nobody followed

Each was seen once or twice, and has no case.

- A rebuild of an arena that fitted nowhere left partial copies on two servers. They took the last room, and writes got `ENOSPC` until files were deleted.
- With a leader of `b081fdbd` in partition 0, `status` said that all was well while a salvaged set still awaited its repair. With one set and an emptied spare, it offered a restore where a salvage was right.
- After a loss of data, 13 paths gave `EIO` that `fsck` had not listed. They were probably second names of files that it had.
- `SIGTERM` beside 50 long writers can drop a write that had returned, and leave its file incomplete. `b081fdbd` does so too.
- A sandbox that has the mount's parent read-only can write again after the mount is restarted.
- `paddock warm` says that a path in a snapshot is not on a Paddock mount.
- An unharmed mount's `msync` gave `EIO` after outages of the metadata servers (seed 9129).
- At 3 to 10 Mbit/s, readers still have twice the bytes sent that they read.
