# Runs on separate machines

These are builds of format 1, under a lighter load than today's `bench render`. [decisions/scale.md](../decisions/scale.md) says what they changed.

## The machines

Virtual machines of 8 cores and 32 GiB, on hosts that are shared. Their network is tunnelled, costs CPU, and takes about 2 ms for a round trip when quiet.
Their processors differ by up to a factor of two. Every figure is from one run.

| Cluster | Metadata servers | Block servers | Render nodes |
|---|---|---|---|
| First | 15, with 30 partitions and `--memory 4GiB` | 16 | 40, with 20 FUSE mounts each |
| Second | 24, with 48 partitions and `--memory 8GiB` | 18 | 80, with 10 each |

Both had three replicas and two copies, and 8 GiB of disk for each server. For the second we started 137 machines, and left out the 15 that were unreachable or lost the most time
to their hosts. Under load the rest still lost up to 10% (metadata), 29% (block) and 49% (render) of their time.

    paddock init --dir farm --meta ... --block ... --partitions 48 --replicas 3
    paddock format --dir farm    # once the servers run
    paddock bench populate --dir farm --files 300000000
    # on render node I of 80; the first also had --fault-every 1m
    paddock bench render --mounts ... --copy I --copies 80 --start T --seed S --textures 1GiB --rate 500 --writers 8 --warmup 60s --duration 600s --keep 10s --leave --json
    paddock bench merge *.json

The scrubber ran at its default pace. One file in 20 was read back through another mount on the same node.
[farm.csv](farm.csv) has the runs second by second, and [farm-cpu.csv](farm-cpu.csv) each machine's CPU in two of them.

## The main job

| Offered | Commit | Length | Done, files/s | Median, ms | Slowest 1%, ms | CPU of metadata, block and render machines |
|---|---|---|---|---|---|---|
| *Second cluster* | | | | | | |
| 40,000, a mount killed or paused each minute | `b38d28d` | 600 s | 39,852, and 150 by the victims | 44.1 | **187** | 44-68%, 28-62%, 29-84% |
| 40,000 | `b38d28d` | 25 s | 40,034 | 46.8 | 272 | |
| 20,000, after the failures below, with disks 75% full | `b38d28d` | 60 s | 20,000 | 34.1 | 105 | |
| 40,000, stopped in its warm-up | `1eb3793` | | about 21,000 | | | |
| *First cluster* | | | | | | |
| 20,000, a mount killed or paused each minute | `74b538f` | 600 s | 19,875, and 125 by the victims | 19.6 | **48.7** | 29-56%, 13-24%, 22-40% |
| 20,000, a metadata and then a block server killed | `74b538f` | 60 s | 20,003 | 30.9 | 112 | |
| 20,000, 25 s from cold, 4 writers, no other files | `74b538f` | 15 s | 20,003 | 23.4 | 72 | |
| 30,000 | `255c099` | 40 s | 30,004 | 32.1 | 121 | 39-63%, 14-32%, 34-57% |
| 40,000 | `255c099` | 40 s | 40,093 | 41.5 | 1,753 | 44-65%, 22-38%, 40-68% |
| 40,000, 12 writers | `74b538f` | 60 s | 36,198 | 86.4 | 11,731 | 45-65%, 21-38%, 33-59% |
| 40,000, 30 s from cold, 4 writers, no other files | `74b538f` | 15 s | 43,394, catching up | 465 | 17,432 | |

![40,000 files a second: the rate, the slowest 1% and the median](farm-40k.svg)

[farm.svg](farm.svg) shows the ten minutes at 20,000. The two clusters cannot be compared, so we ran both commits side by side on eight machines of the second, at 750 files a second each.
On its three render nodes the slowest 1% took 61, 64 and 97 ms at `74b538f`, and 42, 43 and 74 ms at `5ca011c`.

**The limit** is the chain of round trips, and the busiest leader. A file that is renamed into place waits for seven round trips and four syncs in turn, so on these machines the
slowest 1% takes about 40 ms with next to no load. At 40,000 a second (`b38d28d`) a create took 4 ms at a quiet leader, and 11 to 38 ms at those that led the busiest directories.
Leaders are spread by their number and not by their load.

## When servers fail

One run of `b38d28d` on the second cluster, at 40,000 files a second, of which 2,000 were never deleted. The chart shows the other 38,000.

![The rate and the waits, through five failures](farm-faults.svg)

| At | | What followed |
|---|---|---|
| 27 s | A metadata server killed, for 13 s | No error, and no second under 36,000 files. |
| 57 s | A block server killed, for 10 s | No error. From here the farm fell behind its schedule. |
| 79 s | A metadata and a block server cut off, for 12 s | No error until 98 s, when **the block servers began to be full**. |
| 104 s | A metadata server replaced by an empty one | 30,779 closes failed with `ENOSPC` in all, most between 110 and 116 s. |
| 142 s | Power loss on every server | Next to nothing was published for 17 s. All was well again within 65 s. |

There was no other error, and no wrong answer. Every file that was kept was read back whole, and `fsck` found nothing. But this run **does not show a stall under 2 s at peak**: with so little
to spare, waits were over a second before the first failure. At 20,000 a second on the first cluster (`74b538f`) the worst stall was 0.88 s.

The disks held only 55 s of output, and space came back more
slowly than it was used. We blamed the failures, but the likely cause is the one file in twenty that was kept: at that rate [holes were punched too slowly](../decisions/reclaiming.md#when-a-few-files-live-on).
That is fixed in `b4d8329`, and this run has not been repeated. Leave block servers room for some minutes of output.

## More machines

![Files a second against machines](doubling.svg)

The main job flat out at `b38d28d`, for 25 s, with no other files. The three clusters ran at the same time, with two partitions for each metadata server.

| Metadata and block servers | Mounts, of 8 writers | Files/s | Gain | Slowest 1%, ms |
|---|---|---|---|---|
| 3 and 3 | 80 | 9,591 | | 119 |
| 6 and 6 | 160 | 18,099 | 1.89 | 128 |
| 12 and 12 | 320 | 34,034 | 1.88 | 136 |

[The results of format 1](../decisions/results-of-format-1.md#beside-the-peers) have JuiceFS beside Paddock on four machines.

## The other targets

| | Target | Second cluster, `b38d28d` | First cluster |
|---|---|---|---|
| One directory, 500 mounts, empty files | 20,000 creates/s | **19,758** | 22,278 (`255c099`) |
| The same, 4 KiB in each | | **11,672** | **11,765** (`74b538f`) |
| 800 tasks start in one second, with cold caches | 99% within 2 s | **3.3 s**, median 1.9 s, nothing stale | **2.3 s**, nothing stale (`255c099`) |
| Offline check of 301 million files | 10 minutes | 27.1 s | 19.8 s (`74b538f`) |
| Bulk load of 300 million | minutes | 220 s | |

One directory is one leader, which made 20,000 to 23,000 transactions a second. Not run on separate machines: 2,000 mounts, a billion files, and frames.

## Disk and memory

On the first cluster (`74b538f` and `255c099`) a metadata server held 4.9 GB and had used 4.0 GiB of memory at most. On the second (`b38d28d`) each held 2.7 to 3.3 GiB, and had used 2.5 GiB at most.
