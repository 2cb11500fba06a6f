# The checks in two lanes

## The problem

The checks took 1,233 s on a quiet machine of 32 cores, and 1,712 s in their last run at `0d7faa3`. They refused four of the last eight submissions.
Every step ran in turn, no step was timed, and the logs of those failures were lost. Up to 32 clusters with the race detector shared one disk, under leases of 5 s.

## What we measured first

Processor time of the work that no clock judges, on a busy machine:

| Work | CPU, s |
|---|---|
| 2,750 simulated schedules | 4,400 |
| The simulation's scenarios with the race detector, and `sabotage` | 2,500 |
| All other tests without clusters | 2,600 |
| Nine fuzzers, of which `FuzzJournal` took 800 | 2,400 |

The tests with real clusters need little: 231 of them took 1,121 s of wall time in all, with two cores each. Their 433 s came from about 25 tests of `mount` that are not parallel, and from running the packages in turn.

## Options

| Option | Outcome |
|---|---|
| Run the cluster packages side by side, with `-parallel` | Not built. The serial tests of `mount` would stay the longest path, and nothing would bound the clusters. |
| A lock file for each cluster | Not built. A test that starts two could deadlock. |
| **Each test in its own process, eight at a time, from one queue** | Chosen. `make` is the scheduler, so each step can also be made alone. The queue took 354 s, even at a load of 200. |
| The torture's tests in that queue | **Failed.** Three of `0d7faa3` that shared four cores ran out of time, or failed their verdict after 231 s. We did not read why that verdict failed. They get four cores each, after the lanes. |

A case makes a mount namespace, which copies every mount that it can see, and a copy keeps a mount alive. So each test with a cluster now has mount and network namespaces of its own.

The fuzzers had a limit of 2 minutes that ended them with success. With four cores each, several would have met it unseen, so it is gone. No other limit, seed or count changed.

An emulated Linux 6.1 costs about a minute of one core for each case. Five run.

## The first two runs

Both shared the machine with other work, and neither reached the tortures, since each found a failure first.

| Run | Real clusters, s | Both lanes, s | What set the length |
|---|---|---|---|
| `ad1ee7f`, at a load of 200 | 354 | 1,312 | The processors |
| `e046175`, beside 16 cases | 382 | about 1,050 | The simulation's scenarios with the race detector took 837 s in four processes, close to their limit of 15 minutes. `FuzzJournal` took 753 s with four workers. |

So those two now get eight each, and a test of `meta/arena` that keeps one thread busy for minutes starts early. The work on virtual time, about 14,000 s of CPU, still sets the length.

On a quiet machine `18559ce` then took 742 s to the end of both lanes, with 327 s for the real clusters. The tortures, run apart, took 96 s.
