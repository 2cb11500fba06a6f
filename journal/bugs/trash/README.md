# Bugs: trash

- [A restore carried scratch directories outside, and snapshots then lacked them](bug-a-restore-carried-scratch-outside.md)
- [A restore missed a directory that kept moving](bug-a-restore-missed-a-directory-that-kept-moving.md)
- [A truncation into the trash walked over its own tombstones](bug-a-truncation-walked-its-own-tombstones.md)
- [Expiry asked every partition for each partition](bug-expiry-asked-every-partition-for-each.md)
- [`trash set` never returned on a busy farm](bug-trash-set-never-returned-on-a-busy-farm.md)
- [A very deep tree stopped the trash's commands](bug-a-deep-tree-stopped-the-trash.md)
- [A delete into the trash gave up the server that had the only copy](bug-a-delete-gave-up-a-lost-server.md)
- [A deleted shot expired while one of its partitions was down](bug-a-deleted-shot-expired-in-one-partitions-outage.md)
- [A path from `trash list` was restored through a newer link](bug-a-listed-path-was-restored-through-a-link.md)
- [A move upwards hid a shot's trash](bug-a-move-upwards-hid-the-trash.md)
- [A new parent hid a shot's trash from its crew](bug-a-new-parent-hid-the-trash.md)
- [A restore expired the backup's trash](bug-a-restore-expired-the-trash.md)
- [`trash restore` followed a link that had taken a deleted directory's name](bug-a-restore-followed-a-link-that-took-a-deleted-name.md)
- [`trash restore` exited with 0 for a tree whose scratch directory came back empty](bug-a-restore-kept-quiet-about-scratch.md)
- [`trash restore` kept quiet about two kinds of gap](bug-a-restore-kept-quiet-about-two-gaps.md)
- [`trash restore` exited with 0 for part of a tree, or the wrong one](bug-a-restore-was-partial-in-silence.md)
- [A rotten file in the trash stopped every backup](bug-a-rotten-file-in-the-trash-stopped-backups.md)
- [A sandbox did not stop `trash restore`](bug-a-sandbox-did-not-stop-a-restore.md)
- [A restore that was run again took older versions for missing ones](bug-a-second-restore-missed-older-versions.md)
- [A directory that was twice private hid what was deleted in between](bug-a-twice-private-directory-hid-its-trash.md)
- [Absent servers, pinned room and a repack emptied the trash](bug-absent-servers-emptied-the-trash.md)
- [`trash restore` kept quiet about a scratch directory that `rsync` had emptied](bug-an-mtime-hid-that-scratch-was-emptied.md)
- [A directory that was opened showed the trash below it](bug-an-opened-directory-showed-its-old-trash.md)
- [The outage of a partition without trash renewed no other's](bug-an-outage-without-trash-renewed-none.md)
- [Twenty changes of a show's ACL hid its trash from the crew](bug-changes-of-an-acl-hid-the-trash.md)
- [The bytes of an emptied file missed the trash](bug-emptied-bytes-missed-the-trash.md)
- [fsck made lost+found without a trash, and gave deleted files no path](bug-fsck-ignored-the-trash.md)
- [One fast clock expired the trash](bug-one-fast-clock-expired-the-trash.md)
- [One slow clock expired the trash](bug-one-slow-clock-expired-the-trash.md)
- [`paddock rm` and `trash` went round the kernel's checks](bug-rm-and-trash-went-round-the-kernel.md)
- [`status` forgot a lost file that came back from the trash](bug-status-forgot-a-lost-file-in-the-trash.md)
- [The trash expired on a stopped farm, and early after a clock was set back](bug-the-trash-expired-while-nobody-could-use-it.md)
- [The trash gave users files that they could never reach](bug-the-trash-opened-private-files.md)
- [The trash gave up too much, or nothing](bug-the-trash-was-weighed-wrongly.md)
- [`trash restore` did not follow a link to what was deleted](bug-trash-restore-stopped-at-a-symbolic-link.md)
- [`trash set` did not return on a busy farm](bug-trash-set-never-returned.md)
- [`trash restore` was silent about two more gaps](bug-two-more-gaps-were-restored-in-silence.md)
- [Two more ways showed a private trash](bug-two-more-ways-showed-a-private-trash.md)
- [A later delete hid an emptying](bug-a-later-delete-hid-an-emptying.md)
- [A short outage expired the trash](bug-a-short-outage-expired-the-trash.md)
- [An absent set kept a trash policy from a sound tree](bug-an-absent-set-kept-a-policy-from-a-sound-tree.md)
- [Two walks of the trash missed a directory that was renamed](bug-walks-missed-a-renamed-directory.md)
