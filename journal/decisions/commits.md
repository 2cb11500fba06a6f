# Where a commit's time goes

A file waits for three or four commits in turn, and under load each took four or five times as long as a sync of the log. We aimed at
one round trip and one sync, and a third less CPU. **We got about a fifth off the time and an eighth off the CPU.** What is left is mostly waiting for a sync that is already under way.

The load is `bench render` flat out, four writers a mount. The machines are virtual, on busy hosts, so compare only runs that were made in turn.

## What we found

From an execution trace of a server, and timers at each step:

- **A finished sync went unnoticed for the whole of the next one.** The log's writer woke the loop and went straight into another sync, which kept its
  processor, with the loop queued behind it. We saw that last 740 µs.
- **Syncs lengthened their file.** With `fio`, 4 KiB and a sync took 0.35 ms at a file's end, 0.31 in preallocated space, and 0.16 over written bytes.
- **The answer waited for Pebble.** The applier was woken for each entry, and took 0.35 ms on average to be scheduled and insert it.
- **Every message woke the link's goroutine** to write it.

## What we changed

| | |
|---|---|
| The syncs set the pace (`92f0dee`) | When one ends, the loop acknowledges what it held, proposes what has gathered in every partition, sends one envelope to each peer, and only then starts the next. Writes gather for 0.5 ms, where it was 2. |
| The answer leaves at the commit (`92f0dee`) | A leader applies in batches, as followers did already. Its window has the writes meanwhile, and reads lay them over the state. |
| Zeros ahead of the journal (`199b78f`) | So a sync only overwrites. |
| Notices are written inline (`5aca997`) | Only what the socket has no room for is left to the link's goroutine. |

From `1961922` to `92f0dee`, with 6 mounts on one 8-core machine. There were 16 pairs of runs, two on each of eight machines.

| | Median before | Median after | Median ratio in a pair, and its range |
|---|---|---|---|
| Files/s | 986 | 1,047 | 1.11 (0.96-1.41) |
| Slowest 1% of files, ms | 34.4 | 33.1 | 0.94 (0.76-1.13) |
| A publication at the server, mean ms | 3.21 | 2.55 | 0.81 (0.59-0.91) |
| Metadata servers' CPU for a file, ms | 2.14 | 1.86 | 0.87 (0.63-0.98) |

We have not measured this change by itself on 32 cores. Earlier, on a draft with the timers in it, two runs each in turn:

| | | Before | After |
|---|---|---|---|
| One machine, 8 mounts | Files/s | 802 / 806 | 909 / 852 |
| | A publication, ms | 5.2 / 4.8 | 4.1 / 4.4 |
| A machine for each metadata server, 16 mounts on two more | Files/s | 1,400 / 1,224 | 1,534 / 1,446 |
| | A publication, ms, by server | 2.6-2.9 / 3.3-3.8 | 2.2-2.5 / 2.2-2.5 |
| | Publications over 5 ms, at the worst server | 0.7% / over 4.8% | 0.9% / 0.5% |

The packets for a transaction did not change.

## What is left

Means in ms, from the draft's first run, at one server.

| | One machine, 8 mounts | Separate machines |
|---|---|---|
| The gate, and admission | 0.08 | 0.02 |
| Gathering, until the leader's log is free | 0.82 | 0.16 |
| From the proposal to the commit | 2.63 | 1.94 |
| ...of which a write waits for the sync ahead of it | 0.70 | 0.07 |
| ...and for its own | 0.91 | 0.20 |
| Waking the caller | 0.26 | 0.03 |

On separate machines that leaves about 1.7 ms of 2.2 for the network. On one machine, six servers keep one disk busy, so a sync takes
six times what it takes alone, and a write meets a sync under way at the leader and again at a follower.

## What lost

- **Proposing during a sync** (`83bc182`). Gathering fell from 0.82 to 0.29 ms, and the wait simply moved to the logs: 4.0 and 4.3 ms in all, against 4.1 and 4.4.
  It made more entries, cost 2 to 8% more CPU, and made 862 and 855 files/s against 909 and 852.
- **Feeding the follower that a commit does not need every 4 ms** (`f6b3763`). With six servers it saved about a tenth of the packets, and made 16,400 and 16,200
  creates/s against 15,400 and 17,000. With servers short of CPU it made 6 to 12% more, in one run. But with three, a commit took 0.3 ms longer, since it no longer
  had the quicker of two followers. It may be worth another try with dozens of servers.
- **A log file of our own** was not built. Once syncs only overwrite, Pebble's part is one hand-over between goroutines and a small insertion, and its journal already tells damage from a torn end.

## Wrong guesses

- That hops between goroutines were most of it. Most take under 10 µs, because the woken goroutine runs next on the same processor. What hurt was their order.
- That answering before the apply would show at once. By itself, with the pacing, it was within the noise.
- That preallocating was enough. Pebble did that already.
