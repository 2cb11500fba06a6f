# What a commit costs below the store

One leader on 8 cores had to make 35,000 commits a second, and 30,000 on a schedule within twice a lone commit's time. The main job on one machine waits for commits too.
This is the part of that work in Raft, its log, the applier and Pebble.

**Three changes take 10 to 20 µs of processor time off a busy leader's commit, of about 200. Nothing that was kept makes a commit wait less for the disk.** Flat out and without listings, the leader made 33,000 to 40,600 commits a second, with the store's changes of the same day.
**The aim on a schedule is missed on disk:** 25,000 a second took 8.4 to 17.7 ms, where a lone commit took 3.8. With the data in memory they took 4.4. We did not run 30,000.

## How it was measured

- **The replay.** The entries of `compare/busy-leader` were recorded, and applied again to a real Pebble in memory, with new numbers and names in each round. A commit has 8 writes and 390 bytes.
- **Profiles** of the same load on four shared cores, at about 4,500 commits a second. They vary by a tenth.
- **Times at each hop,** from a patched build on a quiet machine of 32 cores. All the servers share its one disk.

The three changes were not timed by themselves on the quiet machine. On the four shared cores they were switched off and on in turn, once the store's own changes were in.
Point reads and the applier together took 37, 24 and 34 µs a commit without them, and 16, 14 and 15 with. That is less than the rows below add up to, since the store now reads less, and at that rate a batch ends by time.
**The rate of commits showed no gain there.** It varied by a third, and the load and the followers had the same four cores.

## What was kept

| Change | Measured by | Before, µs | After |
|---|---|---|---|
| **Batches of 1 MiB,** where a leader's had 32 KiB | The replay: applying, and flushes and compactions, for each commit | 13.4 and 3.3 | 5.9 to 7.1, and 1.5 to 2.2 |
| Repeated keys leave by hash before the sort | The replay: the sort's part, for each commit | 3.6 | 1.8 |
| **A hash table of the term's recent writes** | The profile: point reads of the state, for each commit | 36 | 9.5 |
| **Iterators are kept between reads** | One read of 12 million rows: absent; near the last; at random | 3.2; 3.9; 8.5 | 1.6; 1.9; 6.7 |
| | The profile with 128 MiB, so that most reads reach the tables, for each commit | 16 | 13 |

A commit leaves 5.6 keys for Pebble in a batch of 32 KiB, 4.7 in 256 KiB, 3.7 in 1 MiB and 3.4 in 4 MiB. Larger batches than 1 MiB gained little, and took up to 140 ms each.

Point reads were 17% of the leader, and two thirds of that was the memtable's skiplist. They were for keys that had been written a few seconds before: too long ago for the window, and not yet flushed.
We first meant to turn the memtables' filter into an exact index. A snapshot that is ingested would then leave old values in it. A table whose entries count only in the term that wrote them has no such case.

"Keep calls off the term's mutex" comes from the trial on separate machines, and was not timed alone. It frees the mutex while Raft copies an entry. Its test shows a confirmed write that is in no log unless the entry is closed first.

## Where a commit waits

Means in ms. A follower's hops are the way out, the wait for the sync under way, its own sync, and the way back.

| | Commits/s | Proposal | Out | Wait | Sync | Back | The whole commit |
|---|---|---|---|---|---|---|---|
| One leader, five voters, round trips of 2 ms | 70 | 0.0 | 1.3 | 0.1 | 0.8 | 1.3 | 3.8 |
| | 17,300 | 1.1 | 1.4 | 0.4 | 1.5 | 1.4 | 6.7 |
| | 25,300 | 1.3 | 1.5 | 0.7 | 1.9 | 1.5 | 8.4 |
| | 38,700, flat out | 2.8 | 3.0 | 1.2 | 3.4 | 2.8 | 20.8 |
| The same in memory | 25,300 | 0.8 | 1.4 | 0.0 | 0.1 | 1.4 | 4.4 |
| The main job, three voters | 2,535 files | 1.2 | 0.4 | 1.3 | 1.7 | 0.5 | 7.0 |
| The same in memory | 2,712 files | 0.7 | 0.7 | 0.3 | 0.2 | 0.6 | 4.5 |

The loaded rows of one leader on disk are the better of two runs. The other took 9.2 and 17.7 ms on the schedules, with 0.6 of a core stolen.

**Below saturation the busy leader waits for the disk, and not for Go's run queue.** Its loop took up an answer within 0.1 ms. Thirteen streams of syncs share the device, so each takes two or three times what it takes alone.
A commit is a round trip and about three syncs: the rest of one at the leader, the rest of one at a follower, and a whole one, at the third of four followers.

**The main job has no two syncs in series that could be side by side.** The leader sends before it syncs, the note syncs beside the log, and no file grows. It waits for the same three, at the slower of two followers, and for the kernel at each hand-over.
That is why a commit takes 4.5 ms even in memory. In one run, taking the disk away altogether made only about 7% more files.

| The main job, in turn | Files/s | A commit, ms |
|---|---|---|
| As it is | 1,832 (2.6% stolen) / 2,535 / 2,611 / 2,540 | 9.5 / 7.0 / 6.6 / 6.8 |
| Metadata servers and their autogroups at nice -10 | 2,282 (1.9% stolen) / 2,753 / 2,796 | 5.7 / 4.9 / 4.8 |
| The block servers too | 2,479 / 2,714 | 5.5 / 5.1 |
| Proposing during a sync, at a quarter of the gap | 2,298 / 2,518 | 7.8 / 6.9 |
| That, and the priority | 2,627 / 2,803 | 4.7 / 4.6 |
| Twelve processors at least | 2,616 / 2,611 | 6.8 / 6.8 |
| Each sync waits up to 1 ms for the peers' envelopes | 2,618 | 6.5 |
| No note, which would break a promise | 2,755 | 5.8 |

So **priority now gains 7 to 9%,** where [it cost 8 to 15%](commit-stages.md) while the mounts filled the machine. It cannot gain where servers have machines of their own.
It was set from a script, and servers do not yet take it: `compare/run` holds MooseFS at the usual priority, and the tests on real mounts have not run with it.

## What lost

| | Outcome |
|---|---|
| Ending each of Pebble's files with its table ("End each of Pebble's files with its table", removed by "Let Pebble end its files where it will") | Beside 15 million files, flushes and compactions took 7.7 and 8.2 µs a commit, against 8.0 and 6.9. With 64 partitions it made 1,524 files of 7, and 2,869 compactions of 7. |
| Proposing during a sync, for the third time | The wait moves to the log. For one busy leader it saved about 0.7 ms on a schedule, which is within the runs' range. On virtual time, even if only during slow syncs, it saved 0 to 5% for up to 31% more envelopes. |
| The usual timer slack; 10 or 16 processors on 8 cores; no pacing | No gain for one busy leader |
| Sorting by the keys' first 24 bytes | Slower than the hash, and longer |
| A memtable of 16 MiB | With large batches, inserting is 1.2 µs cheaper and flushing 1.7 dearer. |
| Later compactions of level 0, smaller files, none for tombstones | No gain |
| Compressing the log's tables | A tenth fewer bytes were written, and no sync was quicker. A flush makes the syncs beside it a third slower, and a new journal costs 1.2 ms, both for under 3% of them. |
| `O_DIRECT` for the log and the note, in a trial in C | 3 to 8% off a sync |
| Starting both writes, and then syncing both on one thread, in C | Half the processor time. As quick on an idle disk, and 17% slower on a busy one. |

**A wrong turn.** One set of runs used `compare/commits` as the main job. It made 1,000 files a second and filled the machine, probably because its mounts are in a PID namespace. Use `compare/run`.

## The limit, and what stands in the way

Flat out, the leader spent 165 µs on a commit. Before iterators were kept, 11% of that was point reads, 5.5% the applier, 2.3% flushes and compactions, 2% waiting for the entry, 1.5% Raft's loop, 1.2% the stages' histograms and under 2% the log.
So all that is below the store is a quarter, and making it free would gain a third at most.

- **Syncs do not overlap on one server.** That would save up to two of the three. But Pebble's journal has one sync under way at a time, and a disk may be only one write behind its note. Both are stored forms.
- **A busy partition keeps only an even share of the logs.** With 1 GiB and 20 partitions that is about two seconds at 30,000 commits a second, so a follower that restarts needs a snapshot. That is from reading, and was not timed.
- **The rounds cost the same at any load,** about one envelope to each peer for each sync. They were not changed.
