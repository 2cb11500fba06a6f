# An outside trial of format 6

A model that wrote none of Paddock used what this release changed, as a studio's user and operator would, and tried to lose data or get a wrong answer.
Most runs were of `b2a424cb`, and the last few of `e4848075`. They had three cores of an overloaded machine, so the counts are small, and nothing was timed.

## What it found

| Finding | Case | Outcome |
|---|---|---|
| A snapshot reported holes to the byte, where a live file goes by blocks. `tar --sparse` then made an archive that Python unpacked to wrong bytes, with status 0. | `archive-of-a-snapshot-unpacks-right` | Cured: both use one rule. |
| A server used a remembered parent once more, however old. So the first write or allocation in a directory that had been moved into a quota passed it: 64 MiB were reserved in 1 MiB. | `moved-directory-meets-its-new-quota` | Cured: a parent is used for 2 s. While a quota is full, a call in a cold directory now waits for its ancestors to be read. |
| The recipe for an off-site copy, given a symbolic link that later led elsewhere, succeeded and kept the earlier version. | `off-site-copy-is-not-fooled-by-a-link` | Cured: it refuses such a path. |
| One fixed set of three was put back with its notes, and started while the block servers were down. It served its old state, though the other six metadata servers never stopped: 8 of 24 files were missing. | `rolled-back-set-loses-nothing` | Open. A server has no witness outside its set. |
| `upgrade finish` passed over two older mounts that were fenced. They went on reading, rightly, and the one that tried could not rejoin. | None | The manual now says so. A later level must not change what such a mount reads. |
| The rename of a file gave `EINTR` twice, with no signal, while two nodes moved the directories above it. | None | A plainer load made 8,600 renames without it. Both were before `6e12b097`, which may be the cure. That was not tried. |
| `paddock du` and `trash list` say of a path in a snapshot that it "is not on a Paddock mount". | None | Open. |
| If a scratch directory is deleted and made again, `trash restore` rightly leaves its subdirectories, but blames "other owners or permissions". | None | The message now names both causes. |

The first two came from reading the code beside the manual, and not from a random load.

The case of the set first held in about three runs of four, because `status` named no leader for that partition. Our guess is that the others ignore a leader whose term is below one that they have heard of.
The case now restarts the set until it has a leader, and has failed in four runs of four.

## What held

One program made each random change through one of two mounts and on a local disk, and compared the outcomes, the trees, the snapshots, their diffs and `du`. Another thread hurt the servers.
It destroyed a disk as soon as `status` called its server safe to stop. Each run ended with `fsck --verify-data`, deleted everything, and saw the used space return to zero.
Fourteen runs made 8,932 changes.

| Subject | Tried |
|---|---|
| Upgrades | 77 restarts to and fro between levels 1 and 2, under load. `finish` was refused 59 times and accepted 18 times, never with an older node running. An older metadata server, block server and `fsck` then exited. One upgrade from format 5 was followed at once by a snapshot. |
| Metadata servers | On 3 and 5 servers, and on two sets of three and of five: 23 absences of 15 s or more beside large commits, 69 restarts, 28 pauses, 6 old disks, 8 empty ones and 1 cut. |
| Trimmed logs | Twice, a server came back after 96 MB of commits while another was killed, so that the majority needed its transfer. One time it was killed again as it started. Nothing was lost. |
| Block servers | 154 restarts, 34 old disks, 15 empty ones, and 37 kills during a catch-up. Of 24 drains with restarts in them, 14 ended within 40 s and had their disks emptied. The copies were raised twice. 19 calls met full disks. |
| Snapshots | 158 taken, 185 read whole, 40 diffs, 13 exclusions, 24 trees taken through the trash, and 3 backups restored with their snapshots. |
| Snapshots beside writers | 34 beside six movers, each with every name once and with counters of one instant. 14 beside writes of 24 MiB and truncations of fragmented files, with none torn. Five of a directory and a file with 900 changes between each two. |
| `du` and quotas | 336 exact totals agreed with the local tree. Quotas held through the trash, exchanges, hard links and reservations. |
| Caches | 1,421 changes of names, modes, ACLs and bytes, each straight after three users' reads, maps and `sendfile` had warmed the caches, with 47 pauses, cuts, kills and fences. No answer differed from the local tree's. |
| Caches on Linux 6.1 | 55 such changes and 3,208 answers, with no faults. That is a light trial. |

## What is not known

- One reader of the caches died in a run with fences, and its reason was not recorded. It had an unguarded `fstat`, and a map. The run was repeated, with fewer readers, and none died.
- The two builds of the upgrade differ only in their level, so no new field was at stake.
- No power was cut, no metadata disk was filled, and nothing was salvaged.
- One run gave `EIO`, by its own fault: a child that it forked to restart the block servers closed a file that was waiting for them.
