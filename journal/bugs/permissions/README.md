# Bugs: permissions

- [A change to a busy directory starved](bug-a-change-to-a-busy-directory-starved.md)
- [A new owner cannot change the top directory's mode](bug-a-new-owner-could-not-chmod.md)
- [A squashed root gave its files to any group](bug-a-squashed-root-gave-files-to-any-group.md)
- [`access` misled a squashed root about directories and overlays](bug-access-misled-a-squashed-root-of-directories-and-overlays.md)
- [Access said yes to a squashed root](bug-access-said-yes-to-a-squashed-root.md)
- [`access` through an overlay refused a user its own file](bug-access-through-an-overlay-said-no.md)
- [An overtaken stat let an owner give a file back to its old group](bug-an-overtaken-stat-gave-a-group.md)
- [An owner gave a file back to a group that it was not in](bug-an-owner-gave-a-file-back-to-its-old-group.md)
- [A caller outside the mount's PID namespace had no supplementary groups](bug-an-unseen-caller-had-no-groups.md)
- [The look-up before a create, rename or unlink was answered by guess](bug-look-ups-were-answered-by-guess.md)
- [A sendfile gave zeros beside a synced append and a chmod](bug-sendfile-gave-zeros-beside-a-chmod.md)
- [A squashed credential could rewrite root's files](bug-squashed-mount-rewrote-roots-files.md)
- [The kernel checked no permission](bug-the-kernel-checked-no-permission.md)
- [A create acted before the kernel had checked it](bug-a-create-acted-before-it-was-checked.md)
- [A descriptor missed a file's first ACL](bug-a-descriptor-missed-a-first-acl.md)
- [A bound directory missed its first ACL](bug-a-bound-directory-missed-a-first-acl.md)
- [A create's last try emptied a file that its caller might not write](bug-a-second-create-emptied-a-forbidden-file.md)
- [A squashed root's stat dropped other users' names](bug-a-squashed-roots-stat-dropped-names.md)
- [The kernel judged by an old mode on a mount without handles](bug-an-old-mode-bound-a-mount-without-handles.md)
- [A mount that may not trace misled a squashed root](bug-an-untracing-mount-misled-a-squashed-root.md)
- [Calls waited without bound for lent names](bug-calls-waited-for-lent-names.md)
- [The kernel judged by an old ACL or mode](bug-the-kernel-judged-by-old-rights.md)
- [The top directory's new owner could not chmod it](bug-the-top-directorys-new-owner-could-not-chmod-it.md)
- [A 32-bit program's `access` and `chdir` allowed a squashed root everything](bug-a-32-bit-program-passed-a-squashed-roots-checks.md)
- [A chmod made a mapped file unopenable](bug-a-chmod-made-a-mapped-file-unopenable.md)
- [An overlay was judged by its caller's capabilities](bug-an-overlay-was-judged-by-its-callers-capabilities.md)
