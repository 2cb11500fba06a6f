# Bugs: names

- [A link whose removal was slow failed a create](bug-a-lingering-link-failed-a-create.md)
- [A bound file, and an open directory, were freed under their users](bug-a-bound-file-was-freed.md)
- [A close changed the times that fstat had shown](bug-a-close-changed-the-times-that-fstat-had-shown.md)
- [A create in the top directory waited for its own lock](bug-a-create-at-the-top-waited-for-its-own-lock.md)
- [A directory's ctime stayed in the future](bug-a-directorys-ctime-stayed-in-the-future.md)
- [A directory's time stayed in the future](bug-a-directorys-time-stayed-in-the-future.md)
- [`futimens` deadlocked with a rename once the kernel had shed its names](bug-a-forgotten-name-deadlocked-futimens.md)
- [A look-up that raced a rename still detached mounts](bug-a-late-check-detached-a-parked-directory.md)
- [A reply that was taken late kept a renamed name for 2 s](bug-a-late-reply-kept-a-pinned-name.md)
- [The loser of two renames hid a directory that had not changed](bug-a-lost-rename-hid-a-directory.md)
- [A moved directory that had mounts beneath it could not be renamed](bug-a-moved-directory-could-not-be-renamed.md)
- [A FIFO or socket that had been renamed connected nobody](bug-a-moved-fifo-connected-nobody.md)
- [A directory that moved while its mounts were sought lost them](bug-a-moving-bearer-was-taken-for-none.md)
- [A pause detached what was mounted on the filesystem](bug-a-pause-detached-other-mounts.md)
- [A name was found after another node had renamed it](bug-a-pinned-name-outlasted-its-rename.md)
- [A draft that had been published hid a later write](bug-a-published-draft-hid-a-later-write.md)
- [A reader wasted a slow link](bug-a-reader-wasted-a-slow-link.md)
- [Several readers collapsed a slow link](bug-several-readers-collapsed-a-slow-link.md)
- [A removal detached too many mounts, or too few](bug-a-removed-directory-and-its-mounts.md)
- [A rename detached what was mounted beneath a directory](bug-a-rename-detached-other-mounts.md)
- [A watch of the top directory got names that no file has](bug-a-watch-of-the-root-got-false-names.md)
- [An unseen caller's open was taken for a rename](bug-an-unseen-open-was-taken-for-a-rename.md)
- [The kernel still answered some renames from outside the mount's PID namespace](bug-an-unseen-rename-was-answered-by-the-kernel.md)
- [Archives took different files for links to one](bug-inode-numbers-collided-in-archives.md)
- [A link said that a busy name was missing](bug-link-missed-a-busy-name.md)
- [A directory that another node moved was a new one to the kernel](bug-moved-directories-got-new-nodes.md)
- [Edges of names that are still open](bug-open-edges-of-names.md)
- [An open FIFO went stale once its name was removed](bug-open-fifo-went-stale.md)
- [Renames into one directory formed a convoy](bug-renames-into-one-directory-formed-a-convoy.md)
- [An rmdir made another directory list as empty](bug-rmdir-killed-a-swapped-directory.md)
- [`rmdir` of a full directory that had been swapped gave `ESTALE`](bug-rmdir-of-a-swapped-full-directory-gave-estale.md)
- [Two moves refused each other in step](bug-two-moves-refused-each-other-in-step.md)
- [Two renames of one file both won](bug-two-renames-both-won.md)
- [Unread replies filled a block server](bug-unread-replies-filled-a-block-server.md)
- [A bind mount jumped to another hard link](bug-a-bind-mount-jumped-to-another-hard-link.md)
- [A mount that lived on by a bind could not follow a move](bug-a-bound-mount-could-not-follow-a-move.md)
- [A create that a security module refuses could empty a file](bug-a-confined-create-could-empty-a-file.md)
- [A create kept a moved directory in its old parent](bug-a-create-kept-a-moved-directory-in-its-old-parent.md)
- [A healed link stayed slow](bug-a-healed-link-stayed-slow.md)
- [A renamed file lost what was mounted on it](bug-a-renamed-file-lost-what-was-mounted-on-it.md)
- [An exclusive create made its file, and gave `EEXIST`](bug-an-exclusive-create-was-made-twice.md)
- [Another mount renamed a file that had lost writes](bug-another-mount-renamed-a-file-that-lost-writes.md)
- [seekdir lost its place](bug-seekdir-lost-its-place.md)
- [Slow disks and links saved nothing](bug-slow-disks-and-links-saved-nothing.md)
- [".." did not follow another node's move](bug-the-parent-did-not-follow-a-move.md)
- [Two quick renames detached mounts](bug-two-quick-renames-detached-mounts.md)
- [A user could not make a whiteout](whiteout-needed-root.md)
- [Another node's rename detached the mounts of a namespace that had no process](a-namespace-without-a-process-lost-its-mounts.md)
- [A listing gave its own loop's new names for ever](bug-a-listing-gave-its-own-new-names.md)
- [A long record did not fit its reply, and the mount took that for a refusal](bug-a-long-record-did-not-fit-its-reply.md)
- [A zombie held up a directory](bug-a-zombie-held-up-a-directory.md)
- [Crossing moves lost their place in line](bug-crossing-moves-lost-their-place-in-line.md)
- [".." reached the old parent, and two locks of one directory missed each other](bug-dot-dot-reached-the-old-parent.md)
- [A slow rename gave a moved directory a second node](bug-a-slow-rename-gave-a-moved-directory-a-second-node.md)
- [A rename in a changing directory waited for a paused passer-by](bug-a-rename-waited-for-a-paused-passer-by.md)

## Attempts that failed

- [Long calls are given up while they make progress](open-long-calls-are-given-up-while-they-move.md)
- [Edges of moved directories, and of callers that cannot be seen](open-moved-directories-get-new-nodes.md)
