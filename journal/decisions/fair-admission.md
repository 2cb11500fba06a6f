# Admission, slow servers and hedges

**Choice:** a fair queue whose limit follows the wait for a processor, leads that leave a slow or busy server, and hedged pieces. [The manual](../../docs/overload.md) has the rules.

Unless a row says otherwise, figures are from a 32-core machine that ran eight clusters at once, each on four cores, with data in memory and clients without FUSE.
Old and new ran in turn, three times each. Like runs differ by a third, so only large differences mean anything. In the last of the three sessions the host stole up to 78 s of processor time in a run of 50 s.

## What overload really met

We expected the trouble to be in admission. With 64 clients of 40 threads each, the first fair queue made it *worse*: the slowest 1% took 13 to 22 s in 12 runs of 12, against 3.7 to 8.4 s in 10 of the old code's 12.
No setting of the limit changed that, so it was not the limit. A dump showed 1,200 creates on one leader, each waiting for the claim of the one ahead.

A create that meets a prepared `mkdir` a few times takes a ticket, and claims the counters that it adds to. That claim held up every later change of those keys, though additions commute. Those lost in turn, and took tickets.
So a busy directory went on at one commit a file, and the line fed itself. The old code fell into this too, less often. A claim to change a key now holds up only those who would lock it.
That one line took one run on four busy cores from 1,145 files a second and 17.8 s to 1,714 and 3.5 s. `TestChangesThatHaveMetALockGoOnTogether` guards it.

**It is not the whole cure.** In the last session, with everything below, 40 threads a client did 794-1,306 files a second against the old code's 621-1,188, and neither fell below its rate with 2 threads by much.
But the slowest 1% took 8.5 to 18.9 s, against 6.7 to 18.5. A dump after the fix still had 99 creates waiting for a claim or a lock, and 1,961 calls in one server's queue. What the slowest files wait for was not traced further.

**A miss: twice the capacity.** A job of 400 clients runs at half the best rate, and 400 cold ones with 16 threads each join it for 30 s. The aim is 90% of the best, and no stall over 2 s. One run each, on four cores of a busy machine, two of them the servers':

| | Of the best rate | The first job, of what it offered | Its longest stall | Elections, fences, errors |
|---|---|---|---|---|
| Before | 17% of 831 | 19% | 37 s | 0 |
| No polling; a fair queue with a floor of 64 calls | 77% of 598 | 84% | 7 s | 0 |
| As landed, with a floor of up to 256, and others' work on commits | 57% of 1,146 | 67% | 32 s | 0 |

The best rates differ too much for the last two rows to be ranked. The servers were never idle, and a quarter of their calls were the watches and renewals of the 800 clients. The cold clients also fill their caches. Ten times the capacity was not run in this form.

## The queue

| Option | Outcome |
|---|---|
| Connections take turns, and 256 calls a processor are under way | The old rule. A modest mount waited for a round of all the others. |
| Start-time fair queueing, with 16 calls of credit | Chosen. A mount that has used less than its share is next. |
| A fixed small limit | Rejected: changes that wait for one sync count against it, so batches shrink. |
| A limit that follows the runtime's queue, with four calls for each mount as its floor | Chosen. Floors of 1, 4 and 16 calls could not be told apart. |
| A dispatcher that lets calls in as the run queue empties | Not built. The runtime polls the network only every 10 ms while something is runnable, so Raft would wait that long. |

**A miss: one mount that floods.** The others' slowest 1% should at most double. Beside one client with 2,000 threads it went from 11-29 ms to 55-105, and with the old code from 15-38 to 70-252.
The tightest limits, one call a processor and one a mount, gave 66-105. All six servers shared two cores there, which were 92-98% busy. A leader's queue cannot order the work of its followers and the block servers in the kernel's run queue,
and a queue that never leaves a processor idle cannot avoid that. Servers on machines of their own were not tried.

## Polling

A call that had waited 200 ms asked three servers for the map every 40 ms. Now each server holds one question until its map changes. Beside a starved leader, 48 clients went from 287-324 questions a second to 12, partly because that leader is now replaced.
Under the overload of 800 clients it was 5,230 a second, and 820 with a hold of 2 s. The hold is now 10 s.

## A slow leader

With a fifth of its time, a leader used to lead for good, and 322-478 of 1,000 files a second were done. It now hands over after 3 to 4 s, and the cluster catches up, at 1,062-1,227. In the session with stolen time that was 250-388 against 586-859.

| Signal | Outcome |
|---|---|
| The time that calls take | Rejected. It cannot be compared between servers with other work, misses the time in a paused server's sockets, and is absent once the server leads nothing. |
| Lateness of timers that fire at random, and the time of syncs | Chosen. A server's median second is compared with the others' worst, so that a noisy shared host names nobody. |

`overload-holds-no-election` then failed once, with four elections, and did so in two of three more runs: of six servers on one core, the one with most leads waits longest, and called itself slow.
The busiest server's stalls therefore no longer count, and nine runs since have had no election. **One of those nine had one error,** whose log was not kept. The case had failed with errors before this work, and neither is explained.

Load is measured in bytes of the log, because every replica sees those, and a new leader need not learn them. A partition that is busy only with reads does not count. Moves by load have run only in the simulation.

## Hedges

A late read asks the other copy. A late write needs another arena. We take one only then, since a spare for every mount would double the open arenas and the room that is promised.
The first form hedged reads that were merely queued on the mount's own slow link, and doubled them. A read is now hedged only if its server has sent no data meanwhile.

With five metadata servers at 300 files a second, one server was killed, or paused for 50 ms of every 250. This is the median of each second's slowest 1%, in ms, from about 10 s later, in the three runs of the second session:

| | Before | Now |
|---|---|---|
| A metadata server is paused | 228, 173, 71 | 26, 26, 23 |
| A block server is paused | 78, 59, 59 | 29, 18, 43 |
| A metadata server is down | 25, 28, 19 | 13, 17, 13 |

The aim is at most 1.2 times the wait without a fault. That was not measured well: the seconds before each fault were still warming up, at 32 to 78 ms. If it is about 13 ms, as in the last row, the first two rows miss it.

**What it costs.** Each hedged write leaves bytes to sweep, and a hiccup of one block server makes every mount that meets it take an arena. `TestWriterKeepsItsArenaIfLeavingWouldNotHelp` forbade that, so its case of a hiccup was replaced.

## Why a join cost more among many

It did not. The servers' CPU was counted over the whole burst, and the burst lasted longer, because each join took a commit of its own. Meanwhile those that waited polled, and those that had joined renewed. One run each, on four cores:

| For each join | Among 200 | Among 2,000 | Among 2,000, now |
|---|---|---|---|
| Servers' CPU, ms | 4.0 | 10.2 | 7.3 |
| Questions for the map | 3.2 | 7.7 | 3.2 |
| Raft envelopes; calls to witnesses | 4.5; 0 | 9.3; 3.8 | 4.3; 1.2 |
| Renewals | 0 | 5.3 | 4.3 |

Joins that wait now share a transaction. Of what is left, 62% is the TLS handshakes with three servers, which is about the cost among 200, and much of the rest is renewals. The clients then take the other half of those four cores, so the burst is hardly shorter.

## Next

- Trace the slowest files of a deep overload, and the one error above.
- Measure the flood, and one directory, on servers with machines of their own.
- A change that has queued for over 400 ms is still refused as late and sent again, until its mount has learned to allow more. A reply could carry the allowance.
- Each mount costs about six calls a second for its lease, watches and witnesses, which are never queued. With 800 mounts on two cores that was a quarter of all calls.
- A slow network link to a metadata server is not measured. Pieces over 128 KiB are not hedged.
