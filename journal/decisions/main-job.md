# The main job in format 2, and what was missed

**Problem.** `abd52b1` did the main job at about half of MooseFS's rate, and the aim was three times. [The known losses](losses.md) came first.
Then came [a harder load](farm-load.md), [kept inputs](inputs.md), [lent directories](lent-directories.md) and [admission in batches](admission.md). The result is 0.92 times.

## Numbers

Each table is a separate set of runs, so compare within one. Every run is given, and ratios are of medians.

**The fixes cost nothing that shows.** On the old load:

| | Files/s |
|---|---|
| `abd52b1` | 1,407 / 1,543 / 1,557 |
| `f5b0ec6`, with the fixes and no speed work | 1,420 / 1,483 / 1,530 |

**The speed work at first gained nothing.** On the harder load, with the mounts in a PID namespace:

| | `abd52b1` | `73caadb` | MooseFS |
|---|---|---|---|
| Main job, files/s | 1,312 / 1,207 / 1,307 | 1,283 / 1,224 / 1,375 | 2,096 / 2,543 / 2,560 |
| Job start, tasks/s | 91 / 84 / 106 | 87 / 102 / 107 | 332 / 328 / 336 |
| Small trees, trees/s | 213 / 213 / 235 | 262 / 230 / 233 | 732 / 788 / 769 |

Our wrong guess was that the machine had no `/proc/TID/stack`. The cause was the namespace, which `compare/run` made so as to clean up: before Linux 7.3 a mount in one lends no directory.
Such a mount still gains nothing. A farm's mounts have no such namespace, so `compare/run` now makes none.

**Without the namespace** ([the method and the waits](../../docs/benchmarks.md#results)):

| | `236571b` | MooseFS | Ratio | Aim |
|---|---|---|---|---|
| Main job, files/s | 2,288 / 2,180 / 1,593 | 1,115 / 2,362 / 2,536 | 0.92 | 3 |
| Job start, tasks/s | 390 / 403 / 315 | 175 / 327 / 275 | 1.4 | 4 |
| Small trees, trees/s | 177 / 202 / 182 | 421 / 741 / 810 | 0.25 | 2 |

`abd52b1` was not run again. Its ratios in the table before are 0.51, 0.27 and 0.28. MooseFS's job start was slower in this set than in that one, against which ours would be 1.2.
**Small trees seem to have lost by lending:** every run is below every run without it, while MooseFS's median barely moved. Each tree renames a directory, which may have to be taken back. That is not traced.

## Targets that are missed or were not attempted

| Topic | Missed, or not shown | Not attempted |
|---|---|---|
| The mount's losses | None was to be left. [Four losses, a wrong answer on older kernels and a hang](../../README.md#known-issues) are. `docs/posix.md` was to get shorter, and did not. | More than [a few cases](../../docs/kernels.md#what-has-been-tried) on older kernels |
| The servers' hangs | A nearly full metadata server of many partitions may still not catch up. | |
| Rates on the node | 0.92, 1.4 and 0.25 times MooseFS, for 3, 4 and 2. A file of the old load takes 38 requests and 12 calls to metadata servers, for 25 and 5. A fifth of the mount's CPU is not shown. A paused reader still delays changes by 4 s. | Timing real programs against MooseFS: as fast when they read, and within 1.5 times when they write |
| The node's caches | The kernel keeps neither files' names nor missing ones. | The disk cache and `warm`; inputs in the kernel's pages; fetching ahead at a cold start; batching a loop of `write` and `stat`; fast small writes without Linux 6.18 or a loop device; 5 calls a second from an idle mount |
| The servers' cost | One directory gained 2.3 times, for 3. Half of the CPU for a file is not shown, nor half of the wait with round trips of 2 ms. | Sending data with its publication; a commit in one trip; runs with 20 million files present |
| The tail | | Overload control and fair shares; hedging; a fourth voter; moving slow leaders, and naming slow servers; `slow`; overload and slow servers as new faults of the torture and the simulation |
| A petabyte | | All of it: orphans, pauses, restarts and elections that cost only what they touch; drains that keep their rate; compaction beside the data; bounded space after churn; a level metadata disk; checksums on block servers; one mechanism of healing; copies in few sets; a realistic `populate` |
| The farm's number | 40,000 files a second from 800 mounts, with the slowest 1% within 50 ms, has never been met. | Any run on separate machines; 20,000 files a second in one directory; 800 cold starts within 2 s; failures at that peak; the limit beyond it; a chart of the present code |
| Undoing and limiting | The [trash's](trash.md) cost was not shown to be under 2% unused and 10% in use. The torture and the seeded simulation do not use it. `paddock rm` walks from the client, has no bar, and was not tried on a million files. | Quotas and `du`; credentials for a subtree; `changes` |
| The release | | Take-over of a running mount |
| Erasure coding | | All of it |

## Leads from lost work

Three earlier attempts at this work failed CI and were lost. Their findings cannot be verified, so take them only as leads.

- They reached 1.1 times MooseFS. The limit was 41 FUSE requests a file, 14 of them checks of busy directories.
- `nice`, pinning to cores, profile-guided optimization and tmpfs gained nothing.
- 800 mounts on one machine collapsed to 207 files a second.
- A salvage could lose erasure-coded data.
