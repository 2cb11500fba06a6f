# What a call costs a busy leader, and what overload does

**Choice:** a queued call has no goroutine, workers are kept in proportion to the busy ones, and a server that needs its cores has two spare processors.
There is no profile-guided build. The gains on 8 cores are a few percent. The large one is on a server with few cores.

Timings of `compare/busy-leader` are from a machine of 32 cores whose host withheld from 1 to 30% of the time. They had 400 clients without FUSE, and no listings.
The rest are from three cores of a machine that was busy with other work. So shares of a profile mean more here than rates do.

## The limit

A call that does nothing costs a saturated server 29 µs (`bench calls`, 400 connections, one core). Of that 55% is the kernel's: the write of the reply 35%, two reads 12% and polling 3%.
TLS takes 6%. A commit cost the leader about 200 µs and 1.2 calls. So if all of our own code in `wire` were free, a commit would be about 6% cheaper.
Replies cannot share a write, since each mount has about one call under way.

## Each change

| Change | Before | After | How it was measured |
|---|---|---|---|
| Idle workers are kept | Growing stacks took 2.9 to 3.5% of the leader, and 5.7% in a deep overload | 0.2 to 0.5% | Profiles, with the cap raised to 4,096. What landed keeps as many idle as are busy, and was not profiled again. |
| A queued call has no goroutine | 12,200 goroutines with 12,800 writers | 3,500 to 7,100 with 9,600 writers | One count at the end of each run. Its gain in time was not told apart from noise. |
| Two spare processors, on 1 core | 4,835 / 5,146 / 5,330 commits a second, with the core 37 to 40% idle | 11,999 / 13,384 / 11,475, and 2 to 6% idle | One server, 100 clients, empty files, in turn |
| The same on 4 cores, overloaded | 4,243 / 11,391 / 15,429 | 7,634 / 18,201 / 15,739 | In turn. The host withheld 160 / 68 / 47 s and 124 / 26 / 41 s, which may explain it all. |
| The same on 8 cores | 12,853 / 23,817 / 31,063 | 14,008 / 27,375 / 26,668 | 167 / 110 / 39 s and 232 / 80 / 63 s withheld. **No gain was shown.** |

**Why processors were idle.** A thread keeps its processor through a system call until the runtime's monitor has seen it there twice. With the servers' timer slack that is longer than a sync.
So each sync takes a processor out of use. With the data in memory, the same single processor made 12,294 commits a second.

The first form ("Give a busy server two more processors than it has cores") counted two processors as always at the disk. **It lost where six servers share one core:**
27 / 40 / 66 files a second against 54 / 109 / 86, and 178 / 268 against 190 / 287. The second ("Give a server spare processors only while it uses most of its cores") leaves such servers as they were, and made 365 / 363 where the build from before this work made 364 / 245.
The rows for 4 and 8 cores are of the first form, which ends at the same number of processors. Under a quota of processor time the spare ones may cause throttling. That was not tried.

## Overload

We expected work for calls that are then refused. There is little. Changes that were refused as late were 0.13 for each file in the worst run, and none on the larger machine.

| Files a second | 2 to 4 writers on each client | 24 or 32 |
|---|---|---|
| Output alone, 8 cores, one run each before these changes | 5,762 and 8,213 | 5,792 |
| With inputs, 4 cores, one run before these changes | 4,161 | 4,477 |
| With inputs, 4 cores, with the first form of the spare processors | 3,041 / 4,461 / 3,821 | 2,445 / 4,942 / 4,576 |
| Six servers on one core, 100 clients against 200, before | 411 | 331 |

So one leader holds its rate under eight times the writers, and did so before. The earlier 57 to 74% were measured with cold clients joining a warm job. We infer that the loss was their caches' filling,
and the files that thousands of writers had begun and not finished. **That test was not repeated, so the aim of 90% is not shown for it.**

Overload did move leads, for [a reason that is now mended](../bugs/store/bug-a-busy-leader-blamed-its-disk.md).

## What lost, or was left

- **Profile-guided optimization.** With a profile of the same load, a commit took 210 µs against 201, and made twice the allocations, in one run each. A new profile costs a build of 305 s of processor time. The leader waits for memory, and not for calls to be inlined.
- **More room for garbage.** A ballast of 1 GiB took marking from 1.1% of the leader to 0.9%, and nearly doubled its memory.
- **Huge pages for the heap.** 117 µs for a commit against 116, in one run each.
- **A higher floor for the ration.** With no call queued the rate was no higher.
- **The read that ends in `EAGAIN`.** It is at most 2 µs of a call. Go's poller forgets readiness before each read, so skipping it needs a poller of our own. It was not built.
- **The caller's side, and a mount's runtime.** Nothing was changed. A mount spends 3.4% on the monitor's naps and 3.9% on faults of its heap. Our one trial of those was spoilt by a busy disk.

## What still stands in the way

- **Freeing all but stops in a deep overload:** 0 to 260 inodes a second, of up to 8,500 deleted, in the first 13 s. A round waits for the whole queue, and then for a census. Which wait it is, and whether it recovers, was not traced.
- **A mount can go 8 to 15 s without finishing a file,** and 40 s with six servers on one core. Its writers get equal shares, so all of them finish late.
- **An open failed with `ESTALE`** in two of seven deep overloads with inputs. We infer that the input was replaced between the look-up and the open, twice.
- **The limit follows only the wait for a processor.** When admission was the bottleneck, calls waited 230 to 260 ms there in place of in the fair queue, and a fence's commit would wait with them. After the store's changes it was 4 to 16 ms.
- **Raft's goroutines have no priority** over calls that have begun, since Go has none.
- A leader that is starved can still call healthy block servers down for a moment.
