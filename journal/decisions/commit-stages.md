# A commit was waiting for the kernel's scheduler

Under 32 mounts flat out a commit took 5.5 ms with the servers' data in memory, where a sync takes 0.07, and 10.3 ms on disk. [Earlier work](commits.md) had not found the queue.
The aims were 1 ms, 2.5 syncs' time on disk, and half the servers' CPU for a file. **All three are missed.** The queue is found, and priority removes it, but that costs more files a second than it is worth. What was kept makes a commit on disk about a seventh shorter.

The figures are from `compare/commits` on one virtual machine of 32 cores, 5 s a run. Slashes separate runs. Variants ran in turn, once or twice each, so a difference under a tenth means nothing. The load makes about 1,000 files a second, and is bound by the mounts' CPU.

## Finding it

We first gave each stage a histogram. Means, in ms:

| | admission | proposal | log | note | peers | attestation | reply | In all | One sync |
|---|---|---|---|---|---|---|---|---|---|
| In memory | 0.25 | 0.62 | 0.31 | 0.06 | 3.07 | 0.12 | 0.65 | 5.06 | 0.08 |
| On disk | 0.22 | 1.22 | 1.15 | 0.81 | 3.22 | 0 | 0.70 | 7.32 | 0.87 |

A follower does what the leader's `log` and `note` do, and yet `peers` was eight times as long. Even `reply`, which is one wake-up, took 0.65 ms.

**Wrong guesses.** We were sure of the timer slack of 1 ms: Go's scheduler sleeps for 3 µs before it steals a goroutine, and the slack makes that 1 ms. But with 1 µs a commit took 4.56 ms. Twelve processors in place of four gave 4.21, and no gathering 4.44.

**What showed it** was the servers' priority, on four busy cores:

| The servers | A commit, ms |
|---|---|
| As they were | 4.03 |
| With time slices of 0.1 ms | 5.30 |
| At nice -15 | 4.52 |
| At nice -15, and their autogroups too | 0.60 |
| Real-time | 0.34 |

So the loop and its hand-offs cost a third of a millisecond, and the rest was threads waiting in run queues. The loop needed no redesign. Each server is a session, and Linux shared the processors among sessions first, so `nice` alone did nothing.

## Each change by itself

| Change | Before | After |
|---|---|---|
| **The note syncs beside the log.** On disk at nice 0, ms | 9.19 | 7.89 |
| The same at nice -10 | 5.22 | 4.29 / 4.29 |
| **Witnesses are called only when they can help.** Their calls for a file, in the runs in which they woke | 0.45 to 2.14 | 0.11 to 0.41 |
| **A filter for the memtables.** Point reads of Pebble, as a share of a server's profile, in two runs that were not alike | 3.1% | 0.9% |
| **Paced rounds** | No change on loopback. An earlier trial with five voters and round trips of 2 ms had 44% fewer messages and a fifth less CPU. | |

The note's copy makes each sync on a shared disk a third slower, since there are more of them. `model/note.pml` checks its rule, the simulation now keeps notes, and the torture's power cuts make servers take their last write from it.

**Priority is a real trade-off.** Quick commits are small batches, and a server that runs at once pushes a mount aside.

| Nice | On disk: a commit, ms | Files/s | Metadata servers' CPU for a file, ms | Idle | In memory: a commit, ms |
|---|---|---|---|---|---|
| 0 | 8.69 / 8.53 | 1,007 / 973 | 3.61 / 3.61 | 17 / 14% | 4.96 |
| -4 | 5.37, and 8.09 with 8% of the CPU stolen | 986 / 902 | 4.01 / 4.17 | 8 / 11% | |
| -10 | 4.87 / 4.06 | 828 / 888 | 4.73 / 4.57 | 19 / 19% | 1.02 |
| -20 | 4.08 | 812 | 4.95 | 22% | |

We shipped -4 on the strength of its one undisturbed run. That was a mistake. Five more pairs in turn compared it, with the note's copy and the filter, against none of the three:

| | With: a commit, ms | Files/s | Without: a commit, ms | Files/s |
|---|---|---|---|---|
| On disk | 8.62 / 5.75 / 5.28 | 794 / 901 / 923 | 9.89 / 9.11 / 8.05 | 913 / 983 / 1,034 |
| In memory | 2.52 / 2.43 | 793 / 795 | 4.98 / 5.06 | 931 / 938 |

It made 8 to 15% fewer files in every pair. The copy and the filter without it had cost none in an earlier pair (1,037 against 1,005). So **servers keep the usual priority**: it was added in `9af68f53`, and removed by "Leave servers at the usual priority".
A server on a machine of its own has no such neighbours, and gains nothing either way. Twelve further runs had up to half of the CPU stolen, and are left out.

## What lost

- **Proposing during a sync:** 3.92 / 3.90 ms against 4.29 / 4.29 / 4.06, for 4% more CPU. It [lost before](commits.md#what-lost) too.
- **The usual timer slack:** a sixth off a commit on disk, for a fifth more CPU.
- **Real-time priority** was not kept. Go's runtime spins, and could lock a machine's other programs out.
- **Lists of the keys of nearly empty tables** were not built. They spare point reads of Pebble, which the filter has left under 1%.
- **Going on ahead of a slow note** is [gone](old-disks-each-with-its-end.md), which let the log's writer write the note itself.

## The floors

- **On disk.** With three voters a commit needs all three logs. Each is busy over nine tenths of the time, so a write waits for the rest of one round at the leader, for the longer of two such rests at the followers, and for one round: about 2.2 rounds.
  A round is the longer of two syncs, and a commit takes the slowest of three. So 2.5 mean syncs needs syncs that hardly vary. We measure 4.2 at nice -10, and about 6 at the usual priority.
- **A small append** takes one sync of its own, for data and journal together, and waits for the one under way: 1.4 ms, or 1.7 syncs. Nothing else is in series, so nothing was changed.
- **CPU.** A metadata server's profile is flat. A third is system calls, mostly writes to sockets and syncs, and no function of ours has over 2%. A file made 20 calls in these runs, 11 of them `GetAttr`, and 4.4 transactions. Only fewer of those can halve it.

## Next

Try the priority again once the mounts cost less, since commits will then set the rate. On a farm, read the stages first: `peers` less `log` is the network and the followers' queues. [Sending data with its publication](data-with-publication.md) is designed.
