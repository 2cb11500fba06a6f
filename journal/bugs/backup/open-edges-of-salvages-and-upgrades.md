# Edges of restores, salvages and upgrades

**Open, and left so.**

- `truncation-is-whole-on-an-old-server`. The steps are taken by the old server's own code, and a new mount cannot avoid them. That server lowers a size only in `resize`,
  which drops a bounded number of extents in a transaction and stores the size that it has reached. Rewriting the file in fewer extents does not help a large one, since none has over 1 MiB, and a new inode would lose
  its links and open descriptors. A mount could only refuse the call. Upgrade the metadata servers first.

**Since fixed:** [a backup taken disk by disk](bug-a-backup-of-block-servers-lacked-moved-files.md), [a repair beside a discard](../blocks/bug-a-late-discard-undid-a-repair.md) and [a trial at a retired founder's address](bug-a-mount-trusted-a-retired-founders-address.md).
A fix for [a lone survivor](../blocks/bug-a-lone-survivor-left-block-servers-shut.md) was undone.

**Reproduced, and nothing was lost.**

- `restore-beside-a-later-block-server-is-salvaged`. A block server that is left out of a restore is a witness. If it starts with the others, they take their disks for old, and no mount starts.
  That is the defence against a restore by mistake. `status` tells of it, and a salvage brings back every file of the backup.
- `two-replicas-outlast-a-bad-checksum`. With two replicas a damaged store leaves its partitions without a majority. After a salvage every file was there.

**Not reproduced.** Deleted files that stay in use during an upgrade. [Refused copies](../blocks/bug-compaction-wrote-copies-that-an-old-leader-refused.md) did stay so, which may be the same wait of a sweep for an old leader. With deletes alone (`space-returns-after-an-upgrade`) the space came back in all five runs. That took 5 to 8 s, or 50 s where the block servers were upgraded first.

**From reading the code, and not tried.**

- `backup end` counts missing block servers and not their failure domains, so it may say that a backup lacks files when one rack is down. To count domains would be a guess, since arenas need not be spread when a backup begins.
- After a salvage from a store that was copied during a backup, that backup counts as open. The runbook says to end it. The salvage does not, since an open backup's pins may be what a restore needs.
- A mount could hang up on its own cluster, if the only address that the old and the new `cluster.json` share is a retired founder's.
  Its servers then say just what a trial of a backup at that address would. To believe those that the last map listed would admit a trial that also took over a server whose removal the mount has missed. So it was left: mounting again cures it.
