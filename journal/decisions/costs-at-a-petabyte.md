# What failures cost at a petabyte

[Copy states](copy-states.md), [digests](extent-digests.md), [compaction](compaction-beside-the-data.md) and [copy sets](copy-sets.md) were built so that each failure costs what it touched.
This entry measures them against their aims, and has two more changes that the measuring led to.

## The aims, row by row

"Holes" means that the bytes were zeros in sparse files (`bench populate --realistic` or `--strand`), so no disk read or wrote them. "Earlier" figures are from the entries above, and were not run again.
Unless a row says otherwise, it is one run on three cores of a busy machine.

| Aim | | Figure | Method |
|---|---|---|---|
| A restarted block server has caught up in 10 s | **Not shown at 20 TB**; met at 110 GiB | The start alone took 9.8 s and 12.3 CPU-s at 20 TB, with its journal in memory. Catching up comes on top, and was not timed at that size. At 110 GiB the whole restart took 3.4 s (earlier). | `BenchmarkStart`; `upkeep farm`. Holes. |
| A dead writer costs the same within 1.5 times, at 2 and 20 million files | **Met** | Medians of five: 0.3 and 0.3 CPU-s, with ranges of 0.3 to 0.5 and 0.2 to 0.6. Most of that is idling. | `upkeep orphans`, on tmpfs. See below for the first five at 20 million. |
| A 2 s pause among 5.6 million arenas costs under 1 CPU-s | **Met** (earlier) | 0.8 CPU-s | Records with no bytes |
| No election, start or `status` reads every arena | **Met by the healer, and not by the store** | The healer read 2,060 and 1,036 records among 10,000 and 100,000 (earlier). But each term's comparison of replicas hashes its whole partition in the background, and orphans wait for it. | Simulated; the rest by reading |
| A drain keeps to its rate | **Met** (earlier) | 4 MiB/s at a limit of 4 | Real bytes |
| Compaction reaches half of the disks' rate, and grows with the servers | **Growth is met; the rate is not shown** | 3 servers move 0.9 to 1.6 MB/s and 24 move 5.0 to 7.0, at a limit of 1 MiB/s each. Twelve on one real disk moved 308 to 339 MB/s (earlier). | 150 simulated runs. No run had a disk for each server. |
| Space after churn is within 1.25 times | **Met** (earlier) | Two tests hold it, for deletes on a device and for overwrites | `TestADeviceEndsWithinAQuarterOfItsLiveData`, `partly-overwritten-pieces-give-their-room-back` |
| Space returns as fast as the main job uses it | **Met on one machine** | At 100 files a second the block disks stayed between 310 and 417 MiB for 52 minutes. At 5,000 they were level within 12 s (earlier). | `upkeep soak`, `turnover`. Real bytes. The farm's run has not been repeated. |
| A metadata disk is level over an hour | **Not shown for an hour** | Three disks together stayed between 388 and 563 MiB from the 4th minute to the 27th, where the run was when this was written. Before logs were cut early they passed 1,500 MiB in 52 minutes. | `upkeep soak`, with a mount killed or paused each minute |
| The slowest 1% is within 1.1 times: beside the scrubber | **Met** | 0.86 to 1.01 | `upkeep beside`; see below |
| Beside orphans | **Met** | 0.85 to 1.08 | The same |
| Beside a repack | **Missed** | 0.85, 1.11, 1.14, 1.16, 1.21, 1.34 | The same. Background compaction rests more, and was not timed. |
| Beside a restart | **Missed** | 0.96, 1.01, 1.04, 1.13, 1.35, 2.87 | The same |
| Beside a drain | **Missed** | 2.0, in the one run whose drain moved data | The same |
| 30 block servers are restarted in turn under load, with no error | **Met** | 93 s, with no error and no wrong answer, and the remaining files read back | `ROLL=240 upkeep farm`: four real mounts at 60 files a second, beside 335 GiB of holes, on tmpfs |
| A day's terabyte of orphans, at two sizes | **Met** | Stranded and freed in 40 s and 25 CPU-s among 2 million files, and in 38 s and 27 CPU-s among 20 million | `upkeep orphans`. Holes. The stranding is included. |
| The offline check, at two sizes | **Shown, and worse than linear** | 9.3 s and 10 CPU-s at 2 million files; 166 s and 163 CPU-s at 20 million | The same. Other work shared the cores. We did not find why a file cost 1.6 times as much. |
| The simulation and the torture strike at each step | **Built** (earlier) | 60 fresh schedules passed after the two changes, and one torture before them | The mixes `healing`, `compaction` and `backups`; `mid-step` |
| Somebody else has tried to lose data through it | **In part** | A reading of the split found one loss, which is closed | [The fourth reading](../fault-tests.md#the-fourth-reading). Nobody has attacked this entry's two changes. |
| The sizing guide rests on these figures | **Met** | | [docs/scale.md](../../docs/scale.md#sizing) |

**The slowest 1%.** Six runs on 32 cores, three of them before this entry's changes, with 16 mounts at 800 files a second and three block servers on one disk. Each ratio is the mean of four seconds' slowest 1%, over that of eight quiet seconds.
That is too little to tell 1.05 from 1.15. The host took 38, 10, 15, 2.5, 0.4 and 0.6 s of CPU, and the first run gave both 0.85 and 2.87. In five runs the drain had copied next to nothing when the load ended, and we did not find why.

## A dead writer paid for a bulk load's arena

A death cost 0.9 CPU-s among 0.36 million files and 2.3 among 3.6 million, though it read no extent. **We had guessed at the comparison of replicas, and were wrong.** A profile put three fifths of the servers' CPU in two readings of one arena's reverse map.
A bulk load packs millions of tiny files into one arena, which is then handed on, and each writer that died in it had all those rows read. Compaction packs likewise.

A sweep now retires an arena that has more pieces than pages. By itself that took a death among 2 million files from 0.9 to 1.3 CPU-s down to 0.3 to 0.5, beside 0.2 to 0.3 of idling.

| Not built | |
|---|---|
| Have the bulk load retire its arenas | It would mend the benchmark, and leave compaction's arenas as they are. |
| Sweep only the tenure's range | The digest vouches for a whole arena, so the second witness would be lost. |

It costs one more sweep, and a record where the arena might have taken more. One with under 4 MiB is left, or compaction would move it for ever. So is one that is lent again before its sweep.

For some minutes after the load of 20 million, the metadata servers were busy by themselves. Five deaths then cost 1.6 to 2.1 CPU-s, and the idle spells between them 1.7 to 2.6. The table has the five that we ran once they were quiet.

## A start replays on several cores

One goroutine checks the journal's frames, and deals the records out by arena to eight that build the index. Free chunks are found by marking and not by three sorts, and the sample of pieces by cell and not by piece.
At 20 TB, with 1.4 GiB of journal in memory, a start took 15.4 CPU-s before, all of it but the garbage collector's in one goroutine. It now takes 12.3 to 13.2, of which 4.8 are in one.
On three cores that a case kept busy that was 28 s and then 23. With less beside it the new one took 9.8 s. **No quiet machine was free, so we have no figure for one,** and the three changes were not timed apart.

A checkpoint that is loaded an arena at a time would make a start cost what changed. It needs a second stored form of the index, which pins, damage and withheld chunks must all agree with, so we did not build it.
A start therefore still grows with the disk, and must read 1 to 3 GiB of journal at 20 TB. That alone takes a spinning disk 5 s or more.

## Three things that were unexplained

- **A test of compaction hung once.** Its stacks have four moves with sixteen calls waiting, and no turn at a source, so it ran before `dba94b18` cured that livelock. The commit before that one failed 2 runs of 29, though none hung. The present code passed 150 of 150.
- **A torture took 59 s to be whole.** Its seed took 28 s again. No arena was pending or at risk for most of that time, while one server after another was shown as catching up, and the first run's log has tenures ended one at a time on the two servers that had not been drained.
  So we take it for the drained server getting its share back, since the drain was undone. We took no stacks to prove it. `spread` moves one arena at a time from each donor, and servers stay listed as catching up until it ends. Nothing was changed.
- **The scan for each dead piece** is no dearer than the read that it replaced: on a snapshot both are one seek of the same iterator (`SnapshotTx.walk`). That is from reading, and was not timed.

While a terabyte was stranded on three shared cores, `status` once said, in two runs of three, that partition 0 had no leader that answered. Nothing else failed.

## What is left

1. Let copying and compaction yield to mounts on a block server, by a share of its time and not only a rate. Time that with a disk for each server.
2. Time a whole restart at 20 TB, and build the checkpoint if it misses.
3. Show a server that only takes its share as such, and not as catching up.
4. Let orphans and elections do without a comparison of a whole partition.
5. Soak for an hour or more, and profile the offline check at 20 million files.
