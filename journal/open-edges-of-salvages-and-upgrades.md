# Edges of restores, salvages and upgrades

**Open, and left so.**

- `lone-survivor-opens-block-servers`. A block server that starts admits nobody until two metadata servers have said what is revoked. Taking one's word that it has been salvaged
  would let [a revoked server open it](bug-a-revoked-server-opened-a-block-server.md) again. A second server on an empty directory, as the runbook has it, is the other informant.
- `backup-disk-by-disk-keeps-old-files`. The metadata names copies that the block servers' backup lacks, and the note of a piece's old place is at the end of its copy. The old bytes are there, but could be found
  only by their checksums, which [often match the wrong bytes](bug-a-salvage-could-not-find-moved-pieces.md). No fix was built. The manual now gives the order that is safe.
- `trial-at-a-retired-founder-spares-live-mounts`. A mount believes whoever answers at an address of its own description, since that is how it follows a cluster that moves. So it takes the trial for
  [a restore](bug-a-trial-of-a-backup-stopped-live-mounts.md), and stops. No fix was built. The manual now says to use no address that the original has had.
- `truncation-is-whole-on-an-old-server`. The steps are taken by the old server's own code, and a new mount cannot avoid them. That server lowers a size only in `resize`,
  which drops a bounded number of extents in a transaction and stores the size that it has reached. Rewriting the file in fewer extents does not help a large one, since none has over 1 MiB, and a new inode would lose
  its links and open descriptors. A mount could only refuse the call. Upgrade the metadata servers first.

**Reproduced, and nothing was lost.**

- `restore-beside-a-later-block-server-is-salvaged`. A block server that is left out of a restore is a witness. If it starts with the others, they take their disks for old, and no mount starts.
  That is the defence against a restore by mistake. `status` tells of it, and a salvage brings back every file of the backup.
- `two-replicas-outlast-a-bad-checksum`. With two replicas a damaged store leaves its partitions without a majority. After a salvage every file was there.

**Not reproduced.** Deleted files that stay in use during an upgrade. [Refused copies](bug-compaction-wrote-copies-that-an-old-leader-refused.md) did stay so, which may be the same wait of a sweep for an old leader. We did not try deletes alone.
