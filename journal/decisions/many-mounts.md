# What grew with the number of mounts

Timings are from 32 quiet cores, three runs of each commit in turn. Counts are single runs on a busy machine unless they say otherwise.

## Mounts waited seconds for an arena

[The last entry](after-a-power-cut.md#four-hundred-mounts-wait-for-their-first-arenas) left `lendLoop` losing conflicts on an unknown key. We suspected the changed claims of the lock table, and the scan for an unused arena number. Both guesses were wrong.
One line of logging showed the block servers' records. Since `1bde4623` each tenure that ended stored its servers' tallies, in a transaction of its own. Those fought each other and the one that lends, which compares the same records.
Under overload writers leave late servers, so hundreds of tenures end at once.

Now `tallyLoop` alone stores tallies, for all who wait. With 100 tenures ending together, attempts to change a server's record fell from 970 to 10 at most (`TestTenuresThatEndTogetherShareTheStoringOfTallies`).
We considered a counter of orders for lending to compare instead of the records. With one writer there was too little left to gain.

| `MOUNTS=400 WRITERS=1 TEXTURES=256MiB LOADS=render compare/run` | Files/s | Slowest 1%, s | Mean close, ms |
|---|---|---|---|
| `785a27aa` | 644 / 657 / 823 | 15.5 / 7.0 / 15.2 | 509 / 206 / 280 |
| `1212523b`, with all the changes of this entry | 600 / 614 / 695 | 1.7 / 1.7 / 1.5 | 82 / 77 / 65 |

The rate is lower. See [800 mounts](#eight-hundred-mounts-on-one-machine) for our reading of that.

## A snapshot held up a whole partition

On separate machines the busiest leader had 1,860 conflicts a second, and a dump showed 500 changes of every kind waiting behind one `Store.Snapshot`.
A snapshot needs a moment at which no other partition's transaction has a change prepared. After three tries it claims the whole partition until there is one.
Mkdirs and the totals of directories keep something prepared most of the time, and more so with more partitions. Reclaiming took several snapshots a second of each partition, and three of partition 0 for each batch of dead pieces.

`SnapshotOf` names the ranges that it will read, waits only for changes to those, and refuses to read any others. The scrubber, the trash and the healer still take whole snapshots.

## What went through partition 0

| Work | Before | Now |
|---|---|---|
| Dead pieces | Each partition's batch cost two calls and a sync on every block server. | Batches share a round, ten a second at most. |
| A seal | Two calls and a commit for each partition | Seals share one call and commit for each partition, four times a second. |
| A tenure's end | One call for each partition | The same sharing, 32 ends at a time. |
| A close's check of a tenure | Two calls and a round of confirmation, for each tenure and server | One call tells a server of all tenures since its last, from memory. |
| A hint of where an arena is | Four calls | One. |
| Old tenures | Mounts that started together all changed arenas in one second, each 75 s. | Each lasts from 60 to 75 s, by chance. |
| Directories | Partition 0 had its share, and sometimes the busiest. | It is given none if there are more than 16 partitions. |

With 10 metadata servers in two sets, 48 partitions, 6 block servers and 200 clients without FUSE, offered 3,500 files a second, which fills the machine. All the changes but the first are measured together, and each count belongs mostly to one of them:

| A second, over all servers | `c913fc8f` | `1212523b` |
|---|---|---|
| Conflicts (snapshots) | 322 / 258 / 223 | 21 / 16 / 17 |
| `block.Discard` (shared rounds) | 479 / 468 / 507 | 63 / 59 / 62 |
| `block.Describe` (the same) | 505 / 488 / 538 | 86 / 79 / 89 |
| `store.Read`, `store.Validate` and `Locate` (checks and hints) | 600 / 539 / 686 | 327 / 363 / 373 |
| Slowest 1%, s | 8.7 / 3.1 / 1.8 | 3.5 / 1.7 / 1.9 |

At 1,500 files a second from 100 clients, the slowest 1% took 80, 48 and 50 ms before, and 46, 50 and 43 ms after. **So on one machine the counts fell, and no gain in time is shown.** A part stays prepared for several round trips, so we expect more on a network.
The spread of tenures and the rule for directories have tests, and were not measured under load.

With the conflicts logged (20 partitions, 390 files a second), two a second were left. Most were a mount's changes meeting its own seal.

Left as they were:

- A sweep asks every partition once for each tenure that ends, and twice more if it finds orphans. Eight run at once at most.
- Each mount renews twice a second while files are being deleted, and asks for the newest marks every 2 s. Both are answered from memory.
- The balancer weighs partitions by their logs, so it does not see what leases and arenas cost a server.

## Eight hundred mounts on one machine

Five metadata servers, four block servers and 800 real mounts were offered 1,000 files a second for 30 s, from cold.

| | Files/s | Longest stall, s | Mean ms in inputs | Cores before the load | Cores just after it |
|---|---|---|---|---|---|
| `785a27aa` | 133 / 519 / 569 | 39 / 41 / 27 | 2,660 / 440 / 482 | 2.2 to 2.8 | 8.0 to 8.7 |
| `1212523b` | 155 / 268 / 289 | 19 / 15 / 13 | 3,499 / 1,658 / 1,779 | 2.3 to 2.8 | 8.8 to 9.6 |

The host stole 94 and 43 s of processor time from the first pair, and under 6 s from the others. **This is not mended, and the rate has halved.**
Our reading is that mounts which waited for an arena left the processors to the rest, whose caches were then warm. Now all 800 share them, and none gets warm. We did not test that.

A slow mount's files do cost more. Of eight mounts, each made these for one file:

| Files/s on each mount | FUSE requests for paths (`getxattr`, `lookup`, `getattr`) | Calls of `Lookup` | Reads of `/proc` |
|---|---|---|---|
| 1 | 120 | 5.6 | 45 |
| 19 | 55 | 1.0 | 25 |

So the earlier guess holds: what the kernel is lent lapses in 2 s, and a mount that makes a file a second walks every path afresh. A farm's mount makes 50.
An idle mount makes 2.6 calls a second. Just after use it makes about 9 more with three servers, since it polls each for recalls of keys and of delegations. The survey of mount tables was 6% of a mount's processor time on separate machines, and was left alone.

## Failures on a starved machine

The host withheld about 40% of the processors' time in these runs.

- The torture with seed 778393660 broke its rule that all heals in two minutes, on four cores, both before these changes and after. Block servers' disks kept counting as stalled. On eight cores the new code held, and was whole after 93 s.
- `writes-go-on-after-a-power-cut` failed twice with the new code, once with 8 errors beside the linters, and the old code did not finish it in 115 s. On 32 quiet cores writes stood for 1, 3 and 3 s before, and for 2 s each time after, with no error.
