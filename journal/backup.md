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

**Not done.** The notes that let a salvage find moved pieces stay, since a lagging replica pins nothing. Copies that all happen to open, and are of nearly one moment, serve before `paddock restore` is run: nothing on them shows that they are copies.
