# The checker

The target is 300 million files in ten minutes, in bounded memory, with the same rules online and offline, and with repairs that cannot do harm.

## Rules are transactions, and scans only accuse

A scanner that decides what is wrong from a snapshot needs a second body of code to make each repair conditional on what it saw, and online
it sees changes that are half done across partitions. We turned it round. A rule is a function on a transaction that finds faults, each
with its cure. Run under `View` it gives a finding that was true at one moment. Run under `Update` it gives a repair whose compares are exactly
its evidence. The scan only picks suspects, with the same functions on a snapshot, so a wrong suspicion costs one transaction and nothing else.

## Comparing the two directions without a join

Entries must match links, and extents the reverse map. Each pair is sorted differently, and a name may span two partitions.

| Option | Cost for a file |
|---|---|
| Load the maps into memory | Gigabytes, growing with the files. |
| Sort both sides and merge | Scratch disk as large as the metadata, and a shuffle between servers. |
| Look each reference up | Four seeks. At 3 million files a pass took 6.0 s, against 3.7 s with tallies; both read the data too. |
| **Add hashes on one side and subtract them on the other** | Four hashes, and 128 KiB in all. |

fsck tallies, and looks references up only in those of its 16,384 buckets that do not come to zero. A clean filesystem is read once, in
order. The scrubber cannot tally, because the sums would need one snapshot held for a day, so it looks everything up.
Our first version did that with plain point reads, which we guessed to be cheap. A profile showed most of the pass opening Pebble
iterators, so a scan now keeps one for each table, and seeks.

Reachability needs no map of directories either. Once links and entries agree, only a cycle can be unreachable, and only a directory that has
subdirectories can be in one. Each of those climbs towards the root until it meets one that has already climbed.

## One kind of repair at a time

Damage seldom shows once. A lost extent is also a wrong reverse map and a wrong allocation, and correcting either of those first destroys the
evidence and leaves a file of zeros. We could have written the dependencies into each rule. Instead the kinds are ordered, a round repairs only the
earliest that it finds, and the next round looks again. That costs a scan for each kind that is present. In return a repair keeps no state, so
being killed is no special case.

## What lost data becomes

The second run must be clean, and the file must not read as zeros. Deleting it would lose the frames around the hole, and marking the inode would
need every reader to know the mark. So the extent stays as it is, and reads fail on it as they already did. The repair only notes in the reverse map
that the loss has been reported. Where even the extent is gone, one is made that points into an arena that never exists.

## Pending is not leaked

A dead writer's bytes are unowned until their sweep, a moment later. Counting them would make the exit status depend on timing. Bytes are leaked only
if they are sealed, and no stored work covers them. It follows that a crash should never leave a finding, and the simulation and the torture hold it to that.

## A transaction that nobody can finish

The store decides whatever a crash leaves prepared, so the only transaction that stays unfinished is one whose record is damaged. A leader could stop, as it first did, but every replica has the same
record, and then nothing is left to run a repair on. It could keep the keys locked, but it may not know them, and fsck's scans would wait on them too. So it passes the record over, and says so in its log.
To fsck that is one more rule, whose cure is to drop the record. What the transaction did in other partitions is then ordinary damage, such as half a rename.

## Figures

One 32-core machine that ran nothing else. `compare/upkeep fsck 3000000 30000000`, at 7ff151d: one metadata server, 16 partitions, one copy.
The servers were restarted before the first of the three checks.

| Files | populate | fsck | Files a second | Peak of the metadata server, checking | and loading |
|---|---|---|---|---|---|
| 3 million | 8 s | 1.6, 1.0, 0.9 s | 1.9 to 3.3 million | 1.5 GiB | 2.2 GiB |
| 30 million | 81 s | 8.8, 6.6, 6.6 s | 3.4 to 4.5 million | 2.5 GiB | 3.3 GiB |

The block server peaked at 30 MiB. The memory is mostly the store's 1 GiB of caches, and the collector's room above it.

`SERVERS=8 compare/upkeep fsck 3000000 30000000 300000000`, at d38c436, on the same kind of machine: eight metadata servers, 32 partitions, one copy. The first check of each size follows a restart.

| Files | populate | fsck | Million files a second | Peak of any metadata server, checking | and loading | Block server | The command | Metadata on disk |
|---|---|---|---|---|---|---|---|---|
| 3 million | 4 s | 0.7, 0.5, 0.5 s | 4.3 to 6 | 381 MiB | 869 MiB | 30 MiB | 34 MiB | 0.9 GiB |
| 30 million | 24 s | 6.8, 5.3, 4.0 s | 4.4 to 7.5 | 1,814 MiB | 1,454 MiB | 39 MiB | 32 MiB | 2.8 GiB |
| 300 million | 278 s | 48.9, 39.2 s | 6.1 to 7.7 | 2,544 MiB | 1,797 MiB | 87 MiB | 35 MiB | 20.5 GiB |

Time grows with the files, and memory stops once the caches are full. The metadata fitted in the machine's page cache, so a cold disk would be slower. With `--verify-data`, 3 and 30 million
took 3.2 and 28.1 s, and `scrub --once` took 4.0 and 43.8 s. On 15 machines the check of 300 million took 19.8 s ([runs/farm.md](../runs/farm.md)).
The load goes through ordinary transactions, and we did not build a path that ingests whole tables.

### What the scrubber costs

The aim is under 5% of the main job's rate, and under 10% on its slowest 1%. Our first try (aacb72d) compared separate runs of 6 s, and showed 10% and 37%. Its rounds differed by more than that, it
charged the scrubber for the killed writers' own writing, and its larger writers published what they should have stranded. Now one run of the main job goes on while five conditions take
turns, 8 s each, and the killed writers are also measured with the scrubber paused.

`ROUNDS=5 compare/upkeep scrub`: three metadata servers, 16 mounts and 3 million files, all on one 32-core machine. Each figure is the mean of five windows, with its standard error.
The last column is the mean of each second's slowest 1%.

| Scrubber | Killed writers | Flat out, files/s, at 03d6982 | and at 8c43359 | Slowest 1% at 1,500/s, ms, at 8c43359 |
|---|---|---|---|---|
| Paused | None | 3,299 ± 73 | 3,110 ± 120 | 16.4 ± 0.7 |
| Paused | A day's: 29 MB every 2 s | 3,175 ± 116 | 3,024 ± 166 | 22.3 ± 2.6 |
| A day: 3,500 inodes/s | The same | 3,241 ± 106 | 3,129 ± 94 | 19.2 ± 0.9 |
| Paused | An hour's: 294 MB every second | 2,792 ± 72 | 2,833 ± 51 | 37.8 ± 2.0 |
| An hour: 83,400 inodes/s | The same | 2,790 ± 87 | 2,705 ± 37 | 36.1 ± 3.0 |

In the two runs the writers left 46,389 and 47,857 MB unpublished, and sweeps freed 46,815 and 47,842 MB. That is about 15 MB/s at a day's pace, and 280 MB/s at an hour's.

Beside the same killed writers, the scrubber's pass costs nothing that these runs can show at a day's pace, and 0% and 4.5% of the rate at an hour's. The errors are 3 to 6%, so 5% is at the edge of what they resolve.
**Against a quiet cluster, the aim for the slowest 1% is missed:** a day's scrubbing and killed writers together cost under 2% of the rate but 17% of the wait, and an hour's 13 to 15% and 120%.
Nearly all of that is there with the scrubber paused. It is the mounts that start, write and are fenced on the same cores and disk, and the sweeps that follow them, and we could not tell those two apart.
The first run offered 3,000 files a second, which is all that the machine carries. Its waits (41 ms quiet, 311 and 1,124 ms at the two paces, 360 and 949 ms with the writers alone) measure only the backlog.

On an idle cluster the hour's pace took 1.6 cores, about 20 µs an inode, most of it in the seeks that look each reference up. We left that as it is.

## Two rows that agree

The rules were built for one wrong row, where the other map is a witness. Three kinds of planted damage got past them.

- **Both rows name another file's piece.** Each claim passes its checksums, so the repair copied the piece, listed nobody, and freed the true one as a leak.
  A finding now names its rivals, and the first cure marks them all: once one has moved, the overlap is gone, and a killed repair would forget the other.
  For the same reason leaked bytes are set aside *before* that cure. Setting aside every leak was rejected, since a salvage leaks all that was written since its backup.
- **A piece past its arena's end, and a record cut in half,** both left fsck waiting for block servers to catch up. The tests had both, but had not restarted the block servers on the damage.
  fsck took any change in the count of healed arenas for progress, and a pass that fails and starts again changes it for ever. The healer now counts passes that get no further, whatever the cause.

Trying the neighbours found two more. A record with a move and no copies crashed the control leader, and one that listed only unknown servers made fsck ask for those to be started.
