# A state for each copy, and restarts that check only what changed

## The problem

At `0d7faa3` the healer had no index, so each pass read every arena, and it kept its progress in memory. Every restart of a block server was followed by a reading of both copies of all its arenas.
Two stress scripts showed what that costs: a 2 s pause among 5.6 million arenas took 17 CPU-s, and a clean restart read twice what the server held. At 20 TB that is 28 hours a server.

## What was built

`Copies`, `Leaving`, `Missed` and `Unproved` became one list of copies, each with a state. `nextStep` turns a record and the servers' conditions into one step. What happens to a server is first stored in the states of its copies, so nothing else needs remembering.
Two indexes change with the record: arenas by server, and arenas that are not healed. A shard's number can be one more field at the end of `Copy`, and the indexes need no change for it. [docs/data.md](../../docs/data.md#the-states-of-a-copy) has the rules.

## Figures

One run each unless several are given, on 4 cores of a machine whose load was 50 to 200. Trust the counts, and the CPU roughly. The 5.6 million arenas are records with no bytes, on 30 block servers.

| | Before | After |
|---|---|---|
| A clean restart of a server with about 110 MiB: read by all block servers | 223 MiB | 6 |
| With about 1,050 MiB | 2,325 MiB | 20 / 21 / 22 / 20 |
| The same, with an election | 3,898 MiB | 22 |
| A 2 s pause among 560,000 arenas: CPU of three metadata servers, idling included | not run | 0.6 s |
| Among 5.6 million | 17 s (measured at `0d7faa3`) | 0.8 s |
| An election among 5.6 million: healthy servers shown as catching up | 8.4 s (at `0d7faa3`) | 1.0 s |
| Records read at an election, among 10,000 and 100,000 arenas (simulated) | all, at each pass | 2,060 and 1,036 |
| Read after a power cut of both copies of 20 and 200 MiB (simulated) | not run | 21 and 28 MiB |

The script's time for a restart "with an election" is now 31 s, since it waits 30 s for reading that never comes before it causes one.

## Options

| | |
|---|---|
| Trust the tally alone | It is stored a second late, and one piece of evidence is too few. An arena is skipped only if the tally covers its last tenure and all copies hold the same ranges. |
| Prove only the open arenas, by reading | They are most of a small server, and gigabytes of a large one. Comparing stored checksums reads only pieces that have none. |
| A checksum for each page, or each 64 KiB | 20 GB or 1.2 GB for a disk of 20 TB, and a discard must compute some again. One for each piece takes 12 bytes, and needs no second pass over a write. |
| Store the checksum in the same sync as the piece | A crash may keep the record and lose the data, which would look like a torn copy of the disk and cost a full reading. It goes in the next sync. |
| Let the server sum what a merge brings | That would vouch for copied rot. The proof that follows gives it the writer's checksums. |
| A counter of arenas for each server | It counts an arena twice if both its servers are down. The index's keys are counted instead, up to a bound. |

None of the rejected ones was built.

## What went wrong

- The first version read 91, 177 and 135 MiB in three runs of six. We blamed checksums that had yet to be synced, and fixed that to no effect. The likely cause was a proof that waited for a seal: it left the copies unproved, so they were read whole at every retry.
  A simulated power cut of both copies showed it plainly, with 1.7 GB read for 200 MiB. Such a proof now leaves the copies behind.
- `thinned-archive-heals` failed twice. Its 2.4 million packed pieces of a few bytes each got a checksum, in one sorted list. Such pieces now get none.
- Rot that a reader or the scrubber met while the other copy was down had been mended only because that server's restart read everything (`rot-found-beside-a-down-server-is-mended`).
  A mend that must wait now has the copy stored as unproved. To do so in every `Verify` would have each proof of a lost piece call for another.
- A power cut of both copies read 27 to 35 MB, and passed its test's limit in 7 runs of 52, since the last sync's pieces had no stored checksum. A burst of 4 MiB or more now gets its sync at once.
- An arena that fsck recorded with one copy went unnoticed for a minute. Fsck now records copies as unproved, and `status` looks at the first unhealed arena.

## What it costs

- A restart no longer finds old rot. The server's own round does, in four weeks for 20 TB, beside the scrubber.
- A write adds 34 bytes to the journal, and a burst of them one sync when it ends. A new arena adds a row for each copy.
- The package is longer than before, by the code that judges a restart and keeps the indexes. Four fields, the progress table and the scans are gone.
- The upgrade reads everything once more, since older disks have no checksums.

## What is left

[A later entry](costs-at-a-petabyte.md) takes up some of these.

1. A start replays the whole journal. That took 1.0 s for each terabyte, and takes 0.6 now that it queues no cell for its padding, and has short cuts for pieces that come in order (`BenchmarkStart`).
   At 20 TB that is 12 s, so the aim of 10 s is missed. The cure is still a checkpoint that is loaded an arena at a time. It was not built.
2. A restart reads the record of each of the server's arenas twice, about 37,000 at the farm. That was not timed. A list from the server, compared first, would spare most of them.
3. The patrol reads what the scrubber also reads. The scrubber could go by the stored checksums, once pieces that lack one are rare.
4. A server that restarts in the middle of a refill has its copies read again from the first.
5. The simulation's disks have no inodes, so only the cases show that a copied file is noticed. A device has no such evidence.
6. A backup still reads every arena's record.
