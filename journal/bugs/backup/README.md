# Bugs: backup

- [Scratch went by one directory and by names](bug-scratch-went-by-one-directory.md)
- [A snapshot counted bytes that the trash had](bug-a-snapshot-counted-bytes-of-the-trash.md)
- [The schedule of snapshots stopped at the limit](bug-the-schedule-stopped-at-the-limit.md)
- [Pruning took the last of a metadata disk](bug-pruning-took-the-last-of-a-disk.md)
- [A backup that copied the block servers first lost the files that compaction had moved](bug-a-backup-of-block-servers-lacked-moved-files.md)
- [Metadata servers that started on a backup before any block server lost moved files](bug-a-backup-that-started-first-lost-moved-files.md)
- [A crash loop spoiled the restore that followed it](bug-a-crash-loop-spoiled-a-restore.md)
- [A drain overlooked arenas that had no record](bug-a-drain-overlooked-forgotten-arenas.md)
- [After a salvage, block servers refused every token](bug-a-fast-clock-kept-writes-out-after-a-salvage.md)
- [A later list of servers outlived a restore](bug-a-later-roster-outlived-a-restore.md)
- [A trial of a backup at a retired founder's address stopped live mounts](bug-a-mount-trusted-a-retired-founders-address.md)
- [A repair moved pieces without a note](bug-a-repair-moved-pieces-without-a-note.md)
- [A salvage could not find the pieces that compaction had moved](bug-a-salvage-could-not-find-moved-pieces.md)
- [A salvage from a backup lost the files that compaction had moved](bug-a-salvage-from-a-backup-lost-moved-files.md)
- [After a salvage, fsck gave two files the same bytes](bug-a-salvage-gave-two-files-the-same-bytes.md)
- [After a salvage, half-written files stood under their final names, and fsck named none](bug-a-salvage-left-half-written-files-unnamed.md)
- [After a salvage, catching up ended too soon, or never](bug-a-salvage-took-block-servers-for-whole.md)
- [A metadata server that was left out of a restore replaced what was confirmed since](bug-a-server-left-out-of-a-restore-took-over.md)
- [A metadata server that ran through a restore wrecked it](bug-a-server-ran-through-a-restore.md)
- [A block server could be removed before a salvage was repaired](bug-a-server-was-removed-before-a-salvage-was-repaired.md)
- [After a salvage, a block server with the only copies was removed unasked](bug-a-server-was-removed-unasked-after-a-salvage.md)
- [A store that undid a synced write was lost](bug-a-store-that-undid-a-synced-write-was-lost.md)
- [A sweep after a salvage destroyed moved pieces](bug-a-sweep-after-a-salvage-destroyed-moved-pieces.md)
- [A trial of a backup made live mounts refuse every call](bug-a-trial-of-a-backup-stopped-live-mounts.md)
- [A backup that was tried beside its original destroyed the original's files](bug-a-trial-restore-destroyed-the-original.md)
- [A trial's mount was led to the original](bug-a-trials-mount-reached-the-original.md)
- [After an older backup had been restored, a newer one lost files that nobody had changed](bug-an-older-backup-spoiled-a-newer.md)
- [A restore that had been undone condemned the servers of the next](bug-an-undone-restore-condemned-the-restored.md)
- [A rolling upgrade could leave a truncation half done](bug-an-upgrade-left-a-truncation-half-done.md)
- [A block server that was left out of a restore destroyed files](bug-left-out-server-deleted-restored-files.md)
- [One restored server did not show that a history was abandoned](bug-one-restored-server-did-not-show-an-abandoned-history.md)
- [A salvage could choose a log that lacked a committed entry](bug-salvage-chose-a-log-without-a-commit.md)
- [A crash in a salvage set aside the last copy of the metadata](bug-salvage-did-not-survive-a-crash.md)
- [After a salvage, fsck called files lost that a running block server had](bug-salvage-forgot-a-block-server.md)
- [A salvage gave out arena, epoch and token numbers again](bug-salvage-reused-numbers.md)
- [After a salvage, adding servers took the votes of others](bug-salvage-reused-roster-versions.md)
- [The runbook for a salvage waited for its own next step](bug-the-salvage-runbook-waited-for-its-next-step.md)
- [Two salvages at once crashed the servers for good](bug-two-salvages-mixed-their-logs.md)
- [A backup began on empty disks](bug-a-backup-began-on-empty-disks.md)
- [A backup began on old disks that had yet to be checked](bug-a-backup-began-on-unchecked-disks.md)
- [`backup end` exited with 0 though every copy of some data had gone missing](bug-a-backup-ended-well-without-its-disks.md)
- [A backup waited for a hung disk](bug-a-backup-waited-for-a-hung-disk.md)
- [The room that a backup took emptied the trash](bug-a-backups-room-emptied-the-trash.md)
- [A bind moved onto a restored file](bug-a-bind-moved-onto-a-restored-file.md)
- [A whole backup of a busy farm of format 2 was refused](bug-a-busy-backup-of-format-2-was-refused.md)
- [One start with a fast clock spoiled a later restore](bug-a-fast-clock-spoiled-a-restore.md)
- [A file that fsck had given up stopped a restore](bug-a-file-given-up-stopped-a-restore.md)
- [A hung note stopped backups](bug-a-hung-note-stopped-backups.md)
- [A renumbering was told only once](bug-a-renumbering-was-told-only-once.md)
- [A restore filled the metadata disks](bug-a-restore-filled-the-metadata-disks.md)
- [A restore freed files that had moved on later disks](bug-a-restore-freed-files-that-had-moved-on-later-disks.md)
- [A restore of crashed servers went back unasked](bug-a-restore-of-crashed-servers-went-back-unasked.md)
- [A restore exited with 0 without having seen every file](bug-a-restore-read-only-a-sample.md)
- [A restore took an earlier night's metadata](bug-a-restore-took-an-earlier-nights-metadata.md)
- [A restore of stopped servers took empty or older block disks](bug-a-restore-took-empty-block-disks.md)
- [A salvage could restore a filesystem that was in use](bug-a-salvage-restored-beside-mounts.md)
- [A restore that was run again said that data was lost](bug-a-second-restore-missed-the-pins.md)
- [A server on a busy copy went unseen](bug-a-server-on-a-busy-copy-went-unseen.md)
- [An empty server spread a later roster after a restore](bug-an-empty-server-spread-a-later-roster.md)
- [An upgrade from format 1 revived an abandoned history](bug-an-upgrade-revived-an-abandoned-history.md)
- [`backup end` forgot what the backup began without](bug-backup-end-forgot-what-it-began-without.md)
- [Copies served before a restore](bug-copies-served-before-a-restore.md)
- [One damaged store sent a restore back to the backup, unasked](bug-one-damaged-store-sent-a-restore-back.md)
- [An open backup filled the disks, and raised no alert](bug-pinned-room-was-not-counted.md)
- [The checks of a restore had gaps](bug-the-checks-of-a-restore-had-gaps.md)
- [A running mount did not notice a restore](bug-a-refusal-passed-for-a-block-servers.md)
- [A restore that was run again forgot that the disks were of different nights](bug-a-rerun-restore-forgot-that-its-disks-were-uneven.md)
- [A restore took a whole set that had not been put back](bug-a-restore-took-a-set-that-was-not-put-back.md)
- [A lost set could not be salvaged from its backup](bug-a-lost-set-could-not-be-salvaged-from-its-backup.md)
- [After the salvage of a set, `status` said to delete files that had only moved](bug-only-partition-zero-asked-for-a-repair.md)
- [After the salvage of a set, trash policies, quotas and scratch marks were half in force](bug-a-salvage-left-settings-half-in-force.md)
- [A repair left the losses of snapshots unnamed](bug-a-repair-left-snapshots-losses-unnamed.md)
- [A restore did not read bytes that only a snapshot used](bug-a-restore-did-not-read-what-only-a-snapshot-used.md)
- [A repair of older block disks wrote bad records for a snapshot's files](bug-a-repair-gave-a-holder-a-shorter-piece.md)
- [One lost file that a snapshot had stopped all backups](bug-a-snapshots-lost-file-stopped-all-backups.md)
- [After the salvage of a set, dead mounts still counted as live](bug-a-salvaged-set-took-dead-mounts-for-live.md)
- [To delete one snapshot freed the pieces of another that partition 0 had lost](bug-deleting-a-snapshot-freed-a-forgotten-ones-pieces.md)
- [A repair took an older server's silence for an answer](bug-a-repair-took-an-older-servers-silence-for-an-answer.md)
- [The off-site copy succeeded with files missing](bug-the-off-site-copy-succeeded-with-files-missing.md)
- [The off-site copy missed a swapped remote disk](bug-the-off-site-copy-missed-a-swapped-remote-disk.md)
- [An older fsck ended a salvage on new servers, and left the trash half off](bug-an-older-fsck-ended-a-salvage.md)

## Attempts that failed

- [Edges of restores, salvages and upgrades](open-edges-of-salvages-and-upgrades.md)

## Open

- [Open: `snapshot exclude` gives up beside a janitor](open-exclude-gives-up-beside-a-janitor.md)
