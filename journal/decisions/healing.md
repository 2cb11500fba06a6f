# How block servers are healed

These were settled by argument, and are held by `internal/arena`'s tests. None was timed against its rival.
The lack of an index, and the reading at every restart, have since been [replaced](copy-states.md).

**A server is never asked whether its disk is old.** It cannot know. Every restart is followed by a merge of each arena from the
other copies, which costs a comparison when nothing is missing. So the path for an old or empty disk runs at every restart, and
not only on the day that it is needed.

**Fences are not stored on block servers.** The plan was to sync each fence, and reload them all before serving. Keeping *tokens* in
memory instead makes "refuse" the state in which a server starts. The price is that a restart ends every tenure on it, which
the plan wanted anyway.

**Dead bytes are remembered.** If a copy knew only what it held, a merge that raced a discard would bring the bytes back, and nothing
would ever discard them again. Locking discards out of an arena while it is copied would have had to survive a change of leader.
With unwritten, held and dead as steps that only go forward, there is no race to exclude. The trap is that dropping a copy must
not mark it dead, or the next merge would kill the arena everywhere.

**The leader polls; servers do not send heartbeats.** What placement needs to know is whether the leader's own calls get through,
and with one-way cuts a heartbeat does not say that. A new leader also learns everything in one round trip.

**There is no index from servers to arenas.** It would add a key for each copy to every transaction that makes, moves or deletes
an arena, for the sake of an event that is rare. The healer scans the table instead. We have not timed that at millions of arenas.

**A stray copy is merged before it is dropped.** A rebuild may have had to trust a survivor whose disk was old. When the lost
server returns, it may be the only one with some bytes, and nobody could tell.

**A rebuild is proved afterwards, not held up.** To check the source first would leave one copy for longer, and to keep the lost server listed until then would stop the arena's tenure
from ending. So the record names the server as missed, and the check follows in a later pass. The figures below are from before it, and do not include it.

**A metadata server that stays down is drained by the control partition's leader,** by the same change to the roster that an operator would make, and only
if that would be allowed. It is not removed: it may come back, and it is one of the witnesses. The mark is a flag of its own, so that the server's return undoes it and
an operator's drain stays.

**Tables are patrolled by their own server, and not by the scrubber.** The scrubber reads through leaders, and Pebble answers it from its cache. Comparing replicas' checksums
would also catch a bug in applying the log, but needs every replica to stop at one entry. We left that.

## A block server that stays silent

Every stall that we had measured was of a fault that lasted 4 s. With a block server paused for 30 s, the slowest 1% of the main job took 313 ms in half of all seconds, to the end.
A reader avoided a server for 5 s after it failed, and then tried it again with a real read, which waited its 300 ms. A dead machine would have cost that for as long as mounts remembered its arenas.

A suspect now stays last in line until it answers a probe, which is a read of at most 64 KiB that nobody waits for. A longer suspicion would only have made the waits rarer, and a returning server idle for longer.
We did not have the leader tell mounts who is down, since a server may be out of reach of one mount alone.

| 200 clients at 1,500 files a second, one of four block servers paused since 8 s before, in turn on one machine | Slowest 1%, ms | Median, ms |
|---|---|---|
| Before (`d83cbca`) | 319 / 319 / 319 | 11.7 / 11.5 / 12.7 |
| With probes (`1f39fc6`) | 32 / 23 / 42 | 12.9 / 12.2 / 13.4 |

The same experiment showed that a server which returns gets few writes at first, so the others fill faster meanwhile. We thought that this ended with the tenures, within 75 s.
But spare arenas are lent before new ones are made, so it lasts until those in use are full. We have left that.

## A server that is slow but answers

A writer left a server only after 700 ms. One that took 50 ms over every write kept its share of the files for good, and that alone would miss the main job's bound.

| | |
|---|---|
| A shorter patience | The piece is written twice, and a busy writer blames servers for its own delays. |
| Servers report their sync times, and the leader compares them | It sees only disks, not links or starved processes. An idle server would need syncs to prove that it is well again, and the leader would have to chase the open tenures. |
| The leader shuns a server that writers complain of | One mount with a bad link could then take servers from the whole farm. |
| **A writer compares the two copies of each piece** | Chosen. It is the same piece at the same moment, so size and the writer's own load cancel out. No message changes. Each writer must find out for itself, which costs it a second. |

Only the last was built. The main job ran through 32 mounts on four block servers, in turn on a quiet machine. The slow server was stopped for 90 ms in every 100, from 8 s before the timing.

| | Before (`d855355`) | After (`b4d8329`) |
|---|---|---|
| One slow server, 1,500 offered: files/s | 1,330 / 1,340 / 1,313 | 1,500 / 1,499 / 1,501 |
| Slowest 1%, ms | 6,103 / 5,983 / 6,738 | 63 / 54 / 52 |
| None slow, 2,000 offered: slowest 1%, ms | 30 / 30 / 35 | 29 / 31 / 29 |
| None slow, flat out: files/s | 3,919 / 3,918 / 3,332 | 3,966 / 3,610 / 4,410 |
| Frames written through 4 mounts, MB/s | 1,000 / 882 / 827 | 1,056 / 959 / 986 |

The seconds in the first column are a queue, since four threads on a mount could not keep up. No healthy server was shunned in the main job's runs. The slowest 1% is still just over 50 ms, probably because reads go on using the slow server.

We missed two things, which [a review](../reviews.md) found. Where the slow server was needed all the same, every tenure made a new arena, which is fixed. And while another server is failing, a writer does not name the slow one to the leader,
so it may be sent back there for up to a tenure. That is left.

## What a failure costs

`RATE=4000 compare/failures` at `24a1b7a`, six times, on one machine with 32 cores and 16 mounts. That rate is more than the machine carries, so the main job ran flat out.
Each fault lasted 4 s. These are the longest that any thread spent on one file, in ms:

| | Killed | Paused | Cut off |
|---|---|---|---|
| A block server | 72-128 | 740-761 | 732-765 |
| The leader of partition 0 | 648-694 | 606-630 | 611-818 |

With no fault it was 60-169. A server that is killed refuses connections, so its writers leave at once. One that is silent costs them a timeout.

A lost block server's 3.2-3.4 GiB were rebuilt on the other three in 15, 17, 21, 24 and 28 s, beside the same load. The sixth run met our time limit first. That is 120-220 MiB/s, of the
300 that three servers allow themselves. The longest stall in the first 11 s of a rebuild was 77-124 ms, against 58-139 before it.

The rate was our mistake. Files fell seconds behind their schedule with no fault at all, so these runs say nothing of the slowest 1%, during a rebuild or otherwise. In the slowest run two windows
fell over 10 s behind, and counted 4,911 and 1,474 files as failed. The script then added unfinished files to errors, so we can only infer that these were the former. Every other window counted none.

At 1,000 files a second, which the machine carries easily (`6eb101a`, two runs), 3.1 GiB were rebuilt in 15 and 14 s. The slowest 1% took 25 ms before the first rebuild and 23 ms during it.
Before the second it was 24 ms, and during it 2,710 ms: the load fell to 875 a second, though no thread stalled for over 226 ms. Neither had an error. We do not know why they differ.
