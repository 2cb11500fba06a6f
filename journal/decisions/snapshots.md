# Snapshots: old values of keys, and a file for each piece that only they have

[docs/snapshots.md](../../docs/snapshots.md) has what a user sees, and the rule for each other feature. `internal/fs/history/history.go`, `fs/namespace/snapshots.go` and `fs/namespace/scratch.go` have the invariants.

## The problem

A scene that was overwritten in place came back only by restoring a whole second cluster. The trash has deleted names, and not old bytes.
A snapshot must be one instant across all partitions, take under a second at any size, and cost the main job under 2% when unused, and under 10% beneath three quotas with one a minute.

## One instant

One transaction writes a head in every partition, and every change compares the head where it writes. The store wraps each `Update`, so no background writer can miss it.
Copied trees, and snapshots of subtrees that reach clients at different moments, were rejected on paper.

The cost of taking one was measured first, on virtual time with 1 ms for a message and for a sync, beside 48 writers at about 2,200 files a second.

| Partitions | A snapshot takes | Attempts | A file's median, without and with | The slowest file, without and with |
|---|---|---|---|---|
| 4 | 31 to 61 ms | 3 to 7 | 19.7 and 19.2 ms | 60 and 108 ms |
| 16 | 46 to 80 ms | 4 to 7 | 18.2 and 19.2 ms | 46 and 131 ms |

That was the first version, commit `48cdbc19`. This one asks every partition once beforehand, and takes 72 to 86 ms with 16. We had expected three commits. It takes more, because a busy partition refuses to prepare until the transaction has a claim there.

## Keeping the bytes

| Option | For | Against |
|---|---|---|
| Pin the block servers, as a backup does | It exists. | One pin keeps everything, scratch too, and nothing can be freed while a later one stands. |
| Count history's extents in each `Owner` | No new rows | The sweep, the digests, the scrubber, the proofs, the backup's check and the search after a salvage would each have to read history. One that forgot would lose data in silence. |
| One hidden file in each partition | One record | Every overwrite would conflict on it, and fsck loads a file's extents in one transaction. |
| **A hidden file for each piece** | Nothing that looks after data changed at all. | Two more rows for each piece |

Only the last was built. The holder's number is a hash of the piece's place, in a range that the clock never reaches, since a counter would be one more key that all overwrites conflict on.

History's extents are found from a piece by a mark under that piece. We first meant to look through the file's own history, but a truncation gives pieces to the trash, which can give them back as another file, without end.

## What changed from the first version

- **A row is numbered by the newest snapshot that reads it,** and pruning renumbers it. So pruning costs only the deleted snapshot's rows, and one counter says what each holds.
- **An inode records which snapshots can see it.** A new file then saves only its name, where it had saved four keys. The same two numbers keep snapshots from holding what lay in the trash or in scratch when they were taken.
- **A scratch directory shows as empty,** and is not absent. That needs no flag in entries.
- **Pruning does not wait for fsck after a salvage.** It frees only what its own partition says is dead, as a delete does.

## Wrong guesses

- A file that was in the trash at a snapshot and came back later showed its later record there. No name led to it, but `diff` named a path that neither snapshot had. The simulation found this in 4 of its first 24 seeds. A record that comes back now saves its hidden form.
- The decoder's usual limit of 64 KiB also applied to an old value, so the largest attributes could be saved and not read. A test of freeing a file with 140 of them found it.
- Rsync's `--files-from` deletes a missing path only if its parent is still there, and compares directories' times in whole seconds. The recipe allows for both.

## Does the simulation notice?

Each of these was patched out by hand, and the seeded schedules were run, with snapshots in half of them. A third have them now, since each costs about 2 s more. They are not in `sabotage`, to keep CI short.

| Without | Caught |
|---|---|
| Passing a piece to a holder | By the first seed with snapshots: fsck finds lost history |
| Repointing history when a piece moves | By the first: fsck finds a holder that nothing uses |
| The refusal to split | Within five seeds: a read fails |
| Comparing the head | After 8 seeds had passed, a snapshot changed. With a steady timeline, and not bursts at each take, 46 had passed. [A longer trial](../reviews.md#the-calls-about-snapshots-and-the-bound-on-their-simulation) did not bear that out. |

## What it costs

`compare/snapshots`, on one machine with 32 cores and 32 mounts, flat out for 10 s. "Without" is the same commit with the wrappers taken out. Each row is one round, and the last figure is stolen ticks.

| Without | Unused | Three quotas and the schedule | Period |
|---|---|---|---|
| 1,584 (668) | 1,785 (440) | 1,691 (352) | 5 s |
| 1,967 (100) | 1,907 (118) | 1,810 (112) | 5 s |
| 2,039 (67) | 2,105 (37) | 1,843 (42) | 5 s |
| 1,904 (535) | 2,062 (359) | 2,099 (277) | 1 min |
| 2,206 (128) | 2,305 (100) | 2,252 (89) | 1 min |
| 2,232 (294) | 2,160 (491) | 1,958 (1,176) | 1 min |

- **Unused,** the means are 1,989 without and 2,054 with, and the medians 2,003 and 2,084. So no loss shows, but rounds differ by more than the 2% that was asked for. The count is firmer: one read of one key in each change.
- **One a minute** changed the rate by +1.8%, -2.3% and -9.4%, the last with the most stolen time. A run is shorter than the period, so it always had a snapshot listed, and may not have seen one taken.
- **One each 5 s** lost 5.3%, 5.1% and 12.4%. Output lives for 5 s, so every file then passes through a holder, which is the worst case.

The manual has the times at 2 and 20 million files, from one run each.

## Next

- Reading is simple and slow: four calls to open a file, and 2 to 5 ms a file for one thread. One call could do a look-up with its attributes.
- `diff` reads what has changed in the whole filesystem, and keeps its answer in the mount's memory.
- What is moved into a scratch tree stays held until `exclude` is run again.
- The marks of history are checked only from their rows and holders. A stray mark keeps a live piece from being split.
- A delete beneath a snapshot adds metadata, and is let through on a nearly full disk.
- Nothing was run with more than 16 partitions, or on several machines. A take writes every partition.
