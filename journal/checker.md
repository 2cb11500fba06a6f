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
took 3.2 and 28.1 s, and `scrub --once` took 4.0 and 43.8 s. On 15 machines the check of 300 million took 19.8 s ([docs/scale.md](../docs/scale.md)).
The load goes through ordinary transactions, and we did not build a path that ingests whole tables.

### What the scrubber costs

`RATE=1500 DURATION=6 compare/upkeep scrub`, at aacb72d: three metadata servers, 16 mounts and 3 million files, all on that machine. Three rounds, in turn; the median is in bold.

| Pace | Flat out, files/s | Slowest 1% at 1,500/s, ms | Stranded in 22 s, MB | Swept, MB |
|---|---|---|---|---|
| Paused, and nobody killed | 2,297, **2,900**, 2,925 | 24, **25**, 36 | 0 | 0 to 8 |
| A day: 3,500 inodes/s, and a writer killed every 2 s | 2,399, **2,614**, 2,633 | 27, **35**, 36 | 280 | 272 to 280 |
| An hour: 83,400 inodes/s, and larger writers | 2,350, **2,397**, 2,625 | 45, **50**, 54 | 228 to 240 | 1,670 to 2,877 |

**The aim, under 5% of the rate and 10% of the slowest 1% at a day's pace, is not shown.** The medians differ by 10% and 37%. The ranges overlap, since the first
paused round was the slowest of all, and runs of 6 s are too short to settle it. The comparison also charges the scrubber for the killed writers themselves,
whose mounts start, write and are fenced on the same cores. The next measurement should kill writers in the paused rounds too.

The hour's row stranded 10 MB/s, and not the 280 that it was meant to: those writers published most of what they wrote before they were killed. We take the
rest of what was swept to be those published bytes, which the next writer truncated, and which a sweep reached before their discard did.
