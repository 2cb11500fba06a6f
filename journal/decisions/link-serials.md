# A bind mount follows one link, by its serial

## The problem

A node binds something over a shared file, and another node renames that file. The kernel ties a mount to a name, and no FUSE notice moves a name.
So a thread of the mount renames the file in the kernel alone, once a look-up shows that the name has changed. It must first know that the new name is the old link renamed.

The mount guessed that from the inode: one name now, never a second (`WasLinked`), and no return from the trash (`Restores`). Each of those was added after a bind had landed on the wrong name and a save had gone to a local file.
The guess was safe in that direction and wrong in the other. On a file that had ever had two names the bind was detached, and users read what it had hidden (`bound-file-that-had-two-names-outlasts-a-rename`).
The same happened on every read-only mount, where the kernel refuses the thread's rename (`bound-file-on-a-read-only-mount-outlasts-a-rename`).

## The rule

**Each link of an inode has a serial. A rename keeps it, and `link`, a restore and a repair each take a new one. A bind follows the serial.**

A look-up's reply has the serial of the link that it found. The mount keeps a place for each link, and no longer one for each file. A directory that is back from the trash is known in the same way.

| Where to store the serial | Outcome |
|---|---|
| In the directory entry | Not built. A look-up would get it with no race. But all old links of a file would have serial 0, since a migration sees one row at a time. |
| As a field of `Link` | Not built. Links are compared and used as map keys in the checker, the trash and the mount. |
| In a list beside the inode's links | Built. A record without the list numbers its links in their order, and stores that before the first change. So formats 1 to 5 need no migration. |

The counter takes the place of `Restores`, since any start will do. `WasLinked` stays as a dead byte: to drop it, a migration would rewrite every inode.

A look-up reads the entry and then the inode, so the link may have moved in between. The reply then has serial 0. If another name of that file is covered, the caller is told to try again.

## Three more guesses went

- A look-up that missed the old name went by a recent look at the mount tables, and so detached a bind that had just been made. It now asks the server whether the link still exists, and only then takes a new look.
- A file was remembered under its last name only, so the use of another link made the mount forget the covered one.
- After `mv a b; ln b a` the name `a` leads to the same inode, so the kernel kept the bind there. The serial differs, so the bind now goes to `b`. After `rm a; ln b a` it is detached.

## Read-only mounts

`ro` sets a flag of the mount and one of the superblock. The rename needs both clear.

| Option | Outcome |
|---|---|
| Mount with the first flag only | Not built. `mount -o remount,ro` sets both without our program, so such a mount would still lose binds. And a container's bind mount has flags of its own, so the kernel would no longer protect it on any read-only mount. |
| Clear the superblock's flag for the moment of the rename | Not built. To set it again can fail, syncs the filesystem, and races with an operator's remount. |
| Clear it when the first bind must follow, and have the mount's process refuse changes from then on | Built. The thread already has a private copy of the mount, and remounts that. |

The refusals end when the mount point itself is found writable. `read-only-mount-changes-nothing-after-a-bind-has-followed` tries 15 kinds of change through a bind mount that has no flag.

## What it costs

- A new inode's record is 2 bytes longer, and each further link adds 1 to 3. A create, write, rename and close make no more requests than before.
- A look-up that finds a file replaced or removed by another node, while this kernel still holds it, asks the server once more. If the link was renamed, it also reads the mount tables.
- After a bind has followed on a read-only mount, `/proc/mounts` still says `ro` for it. In a container's bind mount that lacks the flag, `access` and `statvfs` say that it is writable, and changes get `EROFS`.

## What is left

By reading, the bind is still detached, with a warning in the log, if the superblock was made read-only through another mount than the mount point, or if the mount point has been unmounted and only a read-only bind mount leads there.
The list of mount namespaces may be a second old, so a bind in a namespace that is younger can be missed. None of these was tried.
