# A backup that can be copied while the farm runs

**The problem.** Of six block servers two were copied, compaction ran, and the other four were copied. Files that nobody had changed were on no disk of the backup (`backup-of-block-servers-in-turn-keeps-old-files`).
An `rsync` of a busy metadata server did not open at all, since its manifest named tables that were made after the directory was listed. And no two partitions were of one moment.

**The choice.** Every partition's leader writes a marker and proposes nothing more. While all stand still, each block server pins its disk. Every replica then saves its state at the marker to a file that never changes.
That is a state which a loss of power could have left, so the usual recovery finishes its transactions, moves and discards, and fsck finds nothing.

| Option | Why it lost |
|---|---|
| Hold discards, drops and compaction in the metadata | Healing and drains would wait for hours, and every path that frees bytes would need the check. A journal that is rewritten under `rsync` would still be torn. A pin is one record, below all of them. |
| Pin before or after the cut, without a pause | Before, the pin lacks pieces that are published in between. After, it lacks those that are discarded in between. |
| One snapshot on each leader | The backup would have one copy of each partition. |
| Pebble's checkpoints, which are hard links | They take no time or room, but a server's partitions reach their markers at different moments. Each would need its own, after a flush that stalls its applier, and plain `rsync` copies a shared table once for each. |

None of these was built. The saved files cost a read of the whole state, as each comparison of replicas does. We did not measure that, or the pause, at a farm's size.

**What we got wrong.**

- We first cut the journal at the pin, which needs the server stopped. A restore now logs the pinned index again, so a block server goes back whenever the restored leader first meets it.
- The simulation (`-sim.mix backups`) found that a failed attempt's files came back after a crash, since their removal was not synced. A restore then had two backups to choose from.
- An emptied block server heard marks from copied databases that happened to open, and later showed them as proof of a lost history. One that holds nothing now forgets them at a restore.
- A review found three losses. A restore took the original's addresses from the backup, so a trial reached the live servers. A store that did not open was set aside without the usual wait for other copies; its server is now parked instead.
  And a forgotten backup made a restore give up the later files of disks that were whole; it now asks.
- A write is padded with zeros to the end of its page unless held bytes follow. Pinned bytes may be dead, so those count too.

**Not done.** The notes that let a salvage find moved pieces stay, since a lagging replica pins nothing.

## Checking before a restore

**The problem.** Seven scripts had `restore` or `begin` succeed without the files. Both believed whatever was in a directory, and `restore` never spoke to a block server.

**The choice.** The manifest says which sets of block servers hold the arenas, and has checksums of 64 chunks of each pinned disk. The server's note, which is not on its disk, says what became of its last backup.

| Option | Why it lost |
|---|---|
| Read every pinned byte at `begin` and at `restore` | Hours for each full disk, twice. Catching up reads it all anyway. The sample finds what a copying tool does wrong, which is to stop early. |
| Store only how many block servers may be missing | It refuses a backup that lacks a whole rack, though that has every file. It remains for manifests of format 2. |
| Compare the file's length | A device has none, and a server that starts on a short file may lengthen it. |
| Order the manifests by their times | A clock may be wrong. Each already had the server's incarnation and mark. |
| Refuse while any needed block server is silent | A server that was added later tells its address only to a leader, and there is none before the restore. |
| Always ask for `--to` | The manual's own steps would fail. |

**What we got wrong.** We first had `begin` compare each server's disk with the one on record. But two empty disks catch up with each other in seconds, and the record then names them. What lasts is that the arena has no proved copy.
An independent test of the first fix found [four gaps in it](../bugs/backup/bug-the-checks-of-a-restore-had-gaps.md).

**Not done.** Whole machines that are put back with their notes still look like the originals.

The sample was later given up: a restore now [reads every file](../bugs/backup/bug-a-restore-read-only-a-sample.md), once, against the checksums that the metadata has anyway.
