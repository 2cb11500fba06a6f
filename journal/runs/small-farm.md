# Twenty machines

## The questions

These were written before the machines were borrowed. One machine cannot answer them, since its round trips take microseconds and all its servers share one disk and one page cache.

1. How do a file's wait and its CPU divide among the steps and the roles, once round trips are real and no disk is shared? What is the floor of that many round trips on the same machines?
2. How do `0d7faa3` and MooseFS fare there, under the same load, as an ordinary user?
3. Does every confirmed file outlast a real loss of unsynced writes on every server at once? The notes and the witnesses have never met one.

The smallest farm that has the real shape is five voters, four block servers and eleven render nodes. Its share of 40,000 files a second is about 6,500, going by the 122 machines of [the last whole farm](farm.md).

## What was run

The machines had 8 cores, 32 GiB and a data disk of 8 GiB each, and a tunnelled network that takes about a core of a busy one. Paddock had 20 partitions, `--memory 8GiB` and 20 million other files.
The load ran as an ordinary user in trees of mode 2770, with 8 writers on each of 110 mounts, and half of its checks were made by another machine. Each figure is one run, of 20 s after 15 s of warm-up.
The build was `42f4290`. It still kept inputs in the kernel's pages and ran its servers at nice -4, and both were removed afterwards. The machines cost 115 core-hours, of which about 35 were idle.

**The floor.** With servers that do nothing, one round trip took 2.0 to 2.8 ms, four took 7.7 to 11.2, and seven 13.5 to 19.6. The slowest 1% of seven took 22 to 38 ms.

| Mean ms of a small file | Files/s | Inputs | Directory | Create | Close | Rename, over all files | Busy cores: metadata; block; render |
|---|---|---|---|---|---|---|---|
| `0d7faa3`, at 1,500 | 1,501 | 29.2 | 9.4 | 26.5 | 18.8 | 14.1 | 18.1; 5.1; 41.9 |
| `42f4290`, at 1,500 | 1,502 | 13.7 | 7.2 | 15.6 | 16.5 | 10.1 | 20.7; 4.6; 26.2 |
| `0d7faa3`, flat out | 2,565 and 3,150 | 102.4 | 20.2 | 49.7 | 25.7 | 31.9 | 21.9; 7.6; 71.9 |
| `42f4290`, flat out, first | 3,747 | 22.0 | 15.6 | 49.0 | 31.4 | 33.7 | 23.5; 8.0; 56.2 |
| `42f4290`, flat out, 7 minutes later | 5,049 | 23.9 | 13.3 | 34.9 | 33.8 | 25.7 | 24.4; 9.1; 62.0 |
| MooseFS, flat out | 1,971 | 108.7 | 6.5 | 10.4 | 282.0 | 8.7 | 2.5; 14.4; 20.5 |

The steps of `0d7faa3` flat out are those of its second run. Paddock's run at 1,500 came just after its bulk load, while Pebble was still compacting, which took a quarter of a server's profile a minute later. That of `0d7faa3` came four minutes after its load.

| | Paddock, `42f4290` | `0d7faa3` | MooseFS |
|---|---|---|---|
| At 1,500 files/s: median; slowest 1%, ms | 61; 136 | 95; 199 | 103; void |
| 110 cold job starts at once: slowest 1%, s | 1.4 | 2.5 | void |
| One directory, 4 KiB in each file, files/s | 3,910 | 4,113 | 3,400 |

During MooseFS's runs the host stole 70% of one render node's time, which voids its tails and lowers its rates.

## What it showed

1. **A commit takes 9 ms at a quarter of the farm's share,** where one round trip is 2.3. The stages were admission 0.6, proposal 1.1, log 1.5, peers 5.5 and reply 0.3. Four of five voters must answer, so the leader waits for the third of four peers. Flat out, the peers took 10 ms.
2. **A file still asks too much.** At 1,500 files a second each made 3.0 `GetAttr`, 1.0 `Lookup`, 0.9 `grant.Fetch`, 0.4 `Extents` and 0.5 `SetIntent` calls, beside its 3.3 other commits. Shared output directories are checked at every step. On loopback these cost little, and here each is a round trip.
3. **Render nodes spend 12 ms of CPU on a file,** the load and the tunnels included, against 23 at `0d7faa3`. Metadata servers spend 4.8 against 7.0. Their rounds cost nearly as much at 1,500 a second as at 5,000: 12,600 `Deliver` calls a second, and 6,700 about terms.
4. **One directory gained nothing,** at 3,910 a second with 440 writers. A create and its publication took 107 ms, and the busiest server was half idle.
5. **A bulk load's log fills a small disk.** Two metadata servers passed their reserve during the first run flat out, and 8,647 calls gave `ENOSPC`. Minutes later each held 2.3 GB of 7.8.
6. **A power cut lost nothing that we read, but stopped writes for 78 s.** All five metadata servers lost their unsynced writes at 1,000 files a second, and the block servers 1 to 3 s later. All were serving again 8 s after the first cut.
   The audit read 25,238 files with no wrong answer, which is most of those that were confirmed and not all. `fsck --verify-data` found nothing among 20,164,419. No server logged why writes waited.
   Each block server held 4 GB, so reading that for two copies at `--rebuild-rate` would take about as long. If that is the cause, the stall grows with what is stored. **Find this first.**

Three runs have errors of the load itself, "the copy at --checker": twice a copy reached its neighbour's previous run, and once it had hung up before a stalled thread came back. One run of `0d7faa3` at 6,500 was void, since its inputs were made too late.
Mounts were not killed each minute, no run lasted ten minutes, and no single server was crashed at peak.
