# Recursive sizes and quotas

## The problem

A trial as a studio would run it found that `du` of 2,200 entries took 1.6 s, which is 60 hours for 300 million, that `df -i` said 0, and that nothing limited a runaway job.
The constraints: creates in one directory must not conflict, the main job may lose 2% with the feature unused, `write` itself must give `EDQUOT`, and no accepted byte may be dropped.

## Invariants, written before the code

1. An inode that has a name is charged once, to the directory of its first link, for its allocated and reserved bytes. `Inode.Charged` records it, and `save` adds any difference.
2. For each directory: its total, plus what every partition has pending for it, equals the charges to it plus its subdirectories' totals. Every transaction keeps this, so there is no state from which a crash must recover.
3. A total is stored under the parent that its directory is charged to. A directory that changes parent, or loses its name, makes its total pending again in that transaction.
4. A refusal rests on records and totals that were read for that call. Everything cached or announced can only let a call through.
5. No publication is refused for a quota. A `write` is refused only at its first part, before the draft has any of it.

| Meets | Rule | Test |
|---|---|---|
| The trash | Not charged. No quota refuses a restore. A deleted directory keeps its quota. | `TestTotalsFollowLinksRenamesHolesAndTheTrash`, `TestAQuotaOutlastsElectionsMovesAndTheTrashAndLeavesNothingBehind` |
| Reservations | Charged when made, and refused if larger than what is left. A write into one is always admitted. | `TestAFullQuotaRefusesOnlyWhatWouldAddToIt` |
| Backups | Totals are rows like any other, and a backup is one moment. | The `backups` and `features` mixes end with a walk and fsck |
| Salvage | Invariant 2 breaks across partitions. `du` says so until fsck repairs it. Each partition checks its copies of the quotas' states every 5 minutes. | The salvage tests repair until clean |
| Compaction | It changes no `Allocated`, and saves no inode. | fsck after every schedule |
| Full disks | Independent. The roll-up goes on, since it adds no more than three counters for a directory. The upgrade's pass waits. | The `features` mix |
| Fences | Nothing. Only published bytes count, and a mount holds no share of a quota that a fence would have to take back. | The `fences` mix |
| fsck | Checks invariants 1 to 3 in a step of its own, after the tree is sound. It need not stop the roll-up, which keeps them. | `TestFsckRepairsEveryKindOfWrongTotal` |
| Gateways | They see the errno, and pass it on. Run through Samba and NFS version 3. | `gateways-report-a-full-quota` |
| Formats 1 to 5 | A record with no charge has added nothing, so a background pass and ordinary saves may charge it in any order. | `upgrade-counts-every-old-file` |

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where is a change counted? | In every ancestor: each create would span partitions. In the mounts: it drifts after a crash. | A blind addition in the inode's partition, carried up later |
| Where does a total live? | With its directory: ranking the children would scan every entry, and read each child's partition. | With the parent, so one local scan ranks the subdirectories |
| How does a call find its quota? | A copy in each directory, handed down as the trash policy is. Setting a quota or moving a tree would rewrite every directory below, and needs a rule in fsck. | Walk the ancestors, from a cache, and only while some quota is full. No stored state refers to a quota. |
| What about bytes that are accepted, and then find the quota full? | Refusing a publication under a token issued long after the quota filled. That drops stores to maps, and bytes buffered through an outage. | Never refuse one. A mount is already trusted to name its user. The price is that a map can fill a file's holes, so a full quota refuses to make a file longer. |
| How does the mount treat `EDQUOT`? | As `ENOSPC`, which may fail a draft in the middle of a call. | It refuses only the first part of a call. None of the paths for full disks changed. |
| How often are amounts carried? | Every second, whatever happens | Every 2 s while busy, in a burst after a quiet time, every 0.25 s if there is a quota, and at once for `du` |
| How does an amount cross partitions? | An idempotent "set the child's total" in the parent's partition. It needs a stored list of dirty directories and a guard against late messages, and takes three commits too. | The store's own two-phase commit, with only additions in the other partition, so its locks hold up no create |

Two things were found by reading the store, before they could be measured:

- A `Peek` in a transaction that has taken a ticket claims its key. A roll-up that lost one conflict would then have held up the creates that add to that counter. So amounts are read in a view, and carried by a transaction that compares only the directories' records.
- When a tree moves from deep in a quota to near its top, the addition arrives before the subtraction, and the total is briefly too high. So a leader has every partition catch up before it calls a quota full (`TestAMoveWithinAQuotaNeverFillsIt`).

One wrong guess was landed and then mended. A delete was to give its room back "within a second or so", which seemed harmless. But a program that saves over a file in a full quota first empties it, and its write was then refused for the bytes that it had just freed.
So a server now hurries the totals and looks again before it refuses (`TestRoomThatIsFreedInAFullQuotaCanBeUsedAtOnce`). That is rationed, or one job that kept trying would keep every partition rolling up.

A tester who had not written the code found two more, both at the mount. A long write was weighed by its first part alone, so one that began among a file's bytes could go on beyond its end (`long-write-meets-a-full-quota`). The mount now reads the call's length from its arguments.
And bytes that were accepted but not yet published were holes to the server, so they could not be overwritten (`full-quota-lets-a-header-be-filled-in`). The mount now asks only about what its draft lacks.

Testers later showed that a move's two halves, and a reservation, could not be left to the roll-up: see [the moves](../bugs/writes/bug-a-move-opened-or-filled-a-quota.md) and [the reservations](../bugs/writes/bug-reservations-passed-a-quota.md).

## What it costs

| For a plain file | Keys added | Reads | Commits |
|---|---|---|---|
| Create | 1 addition | 0 | 0 |
| Publish | 1 addition | 0 | 0 |
| Rename in its directory | 0 | 0 | 0 |
| Unlink | 2 additions | 0 | 0 |

An inode's record grows by about 16 bytes. At first fsck read every inode a second time for the totals, which was about 10 s of 40 s at 20 million files. It now folds them into one checksum in its first reading. Only if something is wrong does it read again, and then keeps about 100 bytes for each directory. That was not timed again.

The main job, on a 32-core machine with 32 mounts and 4 partitions. Each run had a first phase with no quota, and a second beneath three nested quotas with a fourth full elsewhere, each of 5 s and 10 s. The program without the feature ran the same two phases.

| Program | First phase, files/s | Second phase, files/s | Roll-up transactions | Stolen ticks |
|---|---|---|---|---|
| Without | 952 | 955 | | 6,331 and 5,182 |
| With | 1,029 | 992 | 380 and 1,099 | 5,617 and 5,249 |
| Without | 1,091 | 1,097 | | 4,207 and 2,908 |
| With | 1,194 | 1,101 | 380 and 1,127 | 1,604 and 3,187 |
| Without | 1,159 | 1,149 | | 3,915 and 4,385 |
| With | 1,218 | 1,209 | 371 and 1,156 | 2,146 and 1,021 |

The feature cannot make the job faster, so the first column shows only that the noise, which follows the stolen time, is several times the 2% that was to be resolved.
The counts are firmer: about 380 roll-ups beside some 17,000 files, most of them in the burst while the tree was made, or 0.02 for a file that takes three or more transactions of its own. With quotas it is 0.07.
That share grows with the square of the number of partitions, up to the number of busy directories, and was measured only with 4.

[docs/quotas.md](../../docs/quotas.md#cost) has the times at 2 and 20 million files.

## What is left

- A long call whose length cannot be seen is still weighed by its first part.
- The scrubber does not check totals, so one that damage has made wrong stays so until an offline fsck.
- A store to a map is never refused, so a job that makes a huge sparse file before its quota is full can fill it.
- Nothing limits what a job puts in the trash, or writes to a deleted file that it still has open.
