# The results of format 1

These are of older builds, and of a lighter `bench render` than [today's](farm-load.md). They do not compare with [the present results](../../docs/benchmarks.md#results).

## Results

These are from virtual machines with 32 cores and one disk that ran nothing else. Their hosts had other tenants, and each set of runs got a fresh one, so compare figures within a table.
Unless a row says otherwise there are 32 mounts with 4 writers each, 3 metadata and 3 block servers, two copies, TLS, every sync and default settings. Every run is given, in order.
Ratios are of medians. Paddock gave no error and no wrong answer in any run.

This table sums up those below. Ratios to a peer are of `92924ed`, the row with 500 mounts is of `4c3b771`, and the rest are of `6eb101a`.

| Aim | Measured | |
|---|---|---|
| Main job: 4 times MooseFS | 2.0 times, and 1.7 at `cbd4f41` | **missed** |
| Main job: 15 times CephFS | 11 times | **missed** |
| Main job: 15 times JuiceFS on etcd | 20 times | met, with a doubt [below](#beside-the-peers) |
| Twice MooseFS's best rate, with faults, within 50 ms | Seconds behind at 4,900 a second. 2,500 held in four runs of four, and 3,000 in two of three | **missed** |
| One directory: 3 times MooseFS | 2.7 times | **missed** |
| One directory: 80% of our rate over many, with no retries | 115%, and none | met |
| One directory, 500 mounts: a third of what FUSE allows | 55% | met |
| Job start: 3 times MooseFS, nothing stale | 2.5 times, nothing stale | **missed** |
| A warm look-up sends nothing | About 100 calls over idle, at most, in 20,000 look-ups | met, as nearly as this can tell |
| Replacing a cached input within 50 ms | 49.9 ms at worst; up to 119 ms with every core busy (`92924ed`) | met, unless overloaded |
| Frames written at 70% of the disk's rate over the copies | 131% on 8 mounts, and about half that speed or less on 32 | met on 8 |
| Frames read cold at 70% of the disk's rate | 67% | **missed** |
| One process: no slower than JuiceFS on etcd | create 2.8 times, untar 2.8, `rm -r` 4.3; `ls -l` 0.5 | **missed** for `ls -l` |
| Memory: 30 MiB idle, and a limit when busy | 25 MiB; 188 MiB under the default limit of 512 | met |

[journal/decisions/speed.md](speed.md) has the profiles behind the misses, and what was tried.

### Beside the peers

![The table below, as a chart](peers.svg)

Paddock is `92924ed` and the baseline `cc15e67`. The peers are MooseFS 3.0.117, CephFS 16.2 and JuiceFS 1.4.1. An empty cell was not run. In the first round the machine waited for its host three times as long as later.

| | Paddock | Baseline | MooseFS | CephFS | JuiceFS on etcd |
|---|---|---|---|---|---|
| Main job, files/s | 2,350 / 3,499 / 4,008 | 247 / 257 / 235 | 1,448 / 2,437 / 1,740 | 260 / 334 / 308 | 143 / 176 / 243 |
| its slowest 1%, ms | 94 / 64 / 52 | 705 / 691 / 826 | 191 / 78 / 148 | 748 / 556 / 626 | 2,657 / 1,112 / 705 |
| One directory, files/s | 4,277 / 7,522 / 7,846 | 2,363 / 2,268 / 2,439 | 2,060 / 2,988 / 2,761 | 1,348 / 1,421 / 1,357 | 975 / 1,155 / 1,407 |
| Job start, tasks/s | 542 / 739 / 667 | 13 / 13 / 13 | 174 / 265 / 269 | | 38 / 26 / 51 |
| slowest replacement meanwhile, ms | 119 / 80 / 83 | 257 / 236 / 341 | 70 / 50 / 49 | | 295 / 606 / 172 |
| Frames written, MB/s | 386 / 552 / 80 | | 508 / 614 / 655 | | |
| Frames read, MB/s | 1,200 / 1,472 / 1,424 | | 2,143 / 2,480 / 2,315 | | |
| One process: create, files/s | 220 / 287 / 285 | | 272 / 314 / 301 | | 100 / 98 / 111 |
| untar | 115 / 144 / 146 | | 236 / 271 / 262 | | 49 / 51 / 54 |
| `ls -l` | 1,832 / 1,303 / 2,100 | | 2,981 / 3,593 / 3,646 | | 3,002 / 3,703 / 3,834 |
| `rm -r` | 451 / 320 / 685 | | 1,577 / 1,990 / 1,987 | | 104 / 104 / 107 |
| fio, files of 4 KiB created a second | 4,946 / 5,670 / 5,928 | | 1,438 / 2,098 / 2,139 | | |

- **The frames run at 80 MB/s is not explained.** Its files took 40 s each, and none failed. Two more runs, at `6eb101a` on another machine, wrote 692 and 647 MB/s.
- JuiceFS gave 1 / 0 / 4 wrong answers on the main job and 346 / 273 / 655 at job start. Those that we looked at were files reported missing; it caches names by timeout.
  Under another load generator, in runs that are not recorded here, it was so much faster that we would miss our aim against it too.
- Clearing up after MooseFS overran our time limit in each round, so the start of JuiceFS's turn may have shared the disk with its leftovers.
- fio confirms the lead over MooseFS, at 2.7 times.

`LOADS=mdtest compare/run`, at `3d4220e`, gave these files a second, with 128 processes and 3,901 bytes a file:

| | Create | Stat | Read | Remove |
|---|---|---|---|---|
| Paddock, the least and most of five runs | 13,898-15,701 | 59,668-74,835 | 30,226-37,214 | 35,700-36,370 |
| MooseFS, **one run** | 5,524 | 108,848 | 42,865 | 48,479 |

So it confirms the lead in creating, at 2.5 to 2.8 times, and MooseFS is ahead in the other three. MooseFS's second turn met our time limit. On both, mdtest aborts
after it has printed its figures, as it does on a local directory that it is given under several names.

A later set of runs, on another machine:

| | Paddock, `cbd4f41` | MooseFS | Ratio |
|---|---|---|---|
| Main job, files/s | 2,899 / 3,827 / 4,202 | 1,860 / 2,213 / 2,442 | **1.7** |
| One directory, files/s | 5,863 / 7,935 / 9,039 | 2,110 / 2,786 / 3,160 | 2.8 |
| Job start, tasks/s | 586 / 759 / 982 | 214 / 299 / 308 | 2.5 |

The fall from 2.0 [does not seem to be the code's](speed.md#did-the-fixes-cost-anything).

**On separate machines** Paddock (`48a36b1`) made 1,347 / 1,622 / 1,807 files a second on the main job, with the slowest 1% at 150 / 139 / 139 ms. JuiceFS on etcd made 46 / 44 / 58, at 3.4 to 3.8 s.
They took turns on four 8-core virtual machines with 8 mounts each, about 2 ms apart, whose hosts took up to 45% of their CPU. Three also ran etcd or a metadata server. Paddock had three block
servers, and JuiceFS one minimal S3 server that kept one copy and never synced. Each run was 15 s from cold caches.

### Paddock alone

These are of `6eb101a`, except the two rows with 500 mounts, which are of `4c3b771`.

| Work | Each run |
|---|---|
| Main job with faults, 4,900 a second offered: slowest 1%, ms | 4,027 / 1,467 / 2,313 |
| 3,500 offered, on another machine | 1,180 / 465 / 456 |
| 3,000 offered, on that one | 48 / 54 / 37 |
| 2,500 offered | 34 / 24 / 23, and 38 on the other |
| One writer a mount, one directory, files/s | 4,969 / 4,932 / 4,729, with no retries |
| 512 directories | 4,327 / 4,271 / 4,240, with 4 / 4 / 5 retries, set-up included |
| 500 mounts, one directory, files/s | 9,259 / 9,124 / 8,437 |
| 500 mounts of a FUSE program that makes three round trips a file and stores nothing | 17,825 / 16,496 / 16,694 |
| Replacing an input while every mount starts a task a second: median, ms | 7.4 / 7.9 / 8.5 |
| the slowest of 48 | 29.3 / 49.9 / 42.2 |
| Calls that metadata servers got, from each other too, during 20,000 warm look-ups | 595 / 665 / 678 |
| while idle for about as long | 499 / 562 / 613 |
| The disk by fio, MB/s | written 1,974 / 1,985 / 1,958; read 3,344 / 3,615 / 4,048 |
| `bench frames` on 8 mounts | written 1,331 / 1,290 / 1,293; read 2,414 / 2,300 / 2,612 |
| fio on 8 mounts | written 1,465 / 1,283 / 1,435; read 2,309 / 2,207 / 2,361 |
| fio on one mount | written 942 / 860 / 846; read 1,192 / 1,158 / 1,281 |
| A mount's memory, MiB | idle 24 / 25 / 25; moving frames 176 / 176 / 188 |

The runs with faults last 10 s, not ten minutes, and what is offered includes the two victims' share. In that time one mount is paused for 2.5 s and one is killed, output is deleted, and the scrubber works through a million files
at the pace of 300 million a day. Two copies of 1,300 MB/s are more than fio wrote to the bare disk, so that figure is not the disk's limit and the 131% flatters us.
