# The rounds between metadata servers, and a commit in one trip

On [twenty machines](../runs/small-farm.md) a commit took 9 ms where a round trip took 2.3, and the five servers sent each other 19,300 messages a second whatever the load.
The aims were half the servers' CPU for a file, and a file's median of 14 ms with round trips of 2. **Both are missed.** The CPU is as it was, and the median is about 42 ms on disk. In memory it was 30 before these changes. What was kept saves packets.

## Two ways to measure

- `ROUND_TRIP=2000 compare/commits` delays every packet through a TUN device, since the kernels at hand have no netem. So it counts TCP's own acknowledgements too.
- `store/rounds_test.go` offers a load to five servers on virtual time. With round trips of 2.3 ms, syncs of 1.2 and 6,000 changes a second it gave 12,627 envelopes a second, where the farm had 12,600, and 7.3 ms for a commit.

## Why four of five must answer

A copy of a disk from its last second passes for the disk, if the note goes back with it. Let three hold an entry, one of them forget it, and the other two die. The remaining three see just what they would after a power cut, and must then elect a leader.
So a commit and an election must share two voters, and with elections by three that means commits by four. `model/commit.pml` loses the entry with three. The ways round it each cost a promise or a hop:

| Option | Why not |
|---|---|
| Commit by three, and elect by four after a restart | Two dead servers and one restart would need an operator. |
| The fourth only remembers the entry | A power cut takes that away. |
| Three and the witnesses | That is the way when a follower is down. It is one more round trip and sync. |

## Where the time goes

Each server follows four others, so its log is always syncing. A change waits for the rest of one sync at the leader, for the rest of one at a follower, and for a whole one there, and takes the third of four followers.
That is a round trip and over two syncs, where the floor is a round trip and one. Each server sends each peer about one envelope for each sync, which is why the rounds cost the same at any load. Fewer would mean longer waits.

A file on this load is 2.4 commits of two round trips each, a block write, and about three reads: over nine round trips, or 18 ms before any sync. So 14 ms needs fewer calls as well.

## Each change by itself

Five servers, 20 partitions, 32 clients without FUSE, 1,500 files a second, round trips of 2 ms, on one disk of a machine with 32 cores. Each row adds to the one above.
There were three rounds in turn. In two of them 17 to 45% of the CPU was stolen, so **the table is one run of each**, of 4 s. Its first row had 8% stolen and slower syncs, so its waits say nothing of the change that follows.

| | A file: probes and answers | Envelopes | Packets | Metadata CPU, ms | A sync, ms | A file's median; slowest 1%, ms |
|---|---|---|---|---|---|---|
| Before | 4.2 | 5.8 | 38.4 | 3.70 | 1.91 | 58; 134 |
| **A commit confirms its leader** | 1.2 | 7.4 | 38.6 | 3.65 | 1.38 | 47; 94 |
| **One connection for each pair** | 1.2 | 8.2 | 35.8 | 3.63 | 1.19 | 42; 78 |
| Turns on the goroutine that brings the news | 1.1 | 8.1 | 35.5 | 3.67 | 1.22 | 42; 78 |
| Followers answer the mount | 1.0 | 6.9 | 45.1 | 3.70 | 1.44 | 46; 88 |

Quicker syncs make more envelopes, which hides some of the saving. In the disturbed round that had 4.0 envelopes a file both before and after, the first two changes took the packets from 34.5 to 29.7.

- **A commit confirms its leader.** Reads that trust clocks had each leader probe thirty times a second, and a round trip of over 2 ms made it ask all four peers. On virtual time the probes fell from 1,643 a second to 6.
  Of those that remain on real servers we have not found the source. Partitions with few changes, and reads that trust no clock, still need them.
- **One connection.** Each server sent over the connection that it had dialled, so no data went the other way, and TCP acknowledged with packets of its own.

## What lost

**Followers answer the mount** (`f65015ea`, removed by `4efc4860`). The leader answers once its own log has the entry, and each follower tells the mount. That saves half a round trip.
It cost ten more packets a file, and a file was slower in all three rounds, though each had other stolen time. The farm is bound by packets, so it would fare worse there.
The leader no longer knows whether a caller has returned, so every read of a key waits for its uncommitted writes, such as those of a busy directory's times. We suspect that this takes back the gain, and did not measure it apart.
Calls on held directories were left to wait for the commit, so 1.9 of a file's 2.4 changes took the short way.

`model/check ../journal/decisions/one-trip.pml` holds, and fails without each of its five safeguards. The trial passed 100 of the simulation's schedules. Without the reads' wait the first schedule failed.
**The simulation did not notice two other sabotages** in 100 schedules each: a mount that waits for one follower too few, and one that waits for none. It would need scenarios of its own before anybody kept it.

| Also | Outcome |
|---|---|
| Turns on the goroutine that brings the news (`875d03c4`, removed by `e159021d`) | No gain, as the table shows. |
| Proposing during a sync | On virtual time, 7.34 ms against 7.26, for 28% more envelopes. At 500 changes a second, 5.88 against 6.11. |
| Proposing early whenever most peers are owed an envelope | 7.20 ms. |
| Proposing whenever a turn finds the log free | 7.00 ms, for 9% more envelopes. With syncs of 0.2 ms, 4.88 against 5.56, for 35% more. |
| A timer slack of 1 µs for all threads but the runtime's monitor | We were sure that threads which slept for a millisecond held up the others. In three pairs on disk a commit took 5.90, 5.87 and 6.54 ms against 6.54, 5.89 and 6.43, for 12 to 23% more CPU. |
| [Data with its publication](data-with-publication.md) | Still not built. The store's prepared parts could hold the staged change, but a rename that follows a close would then wait for one more commit. |

## Next

The profile is flat: a third is the calls themselves, an eighth the loop, and a twelfth each the log, the applier and reading sockets. Only fewer calls and fewer commits for a file can halve it.
Measure the shared connections on a farm, where each packet costs a tunnel's time as well.
