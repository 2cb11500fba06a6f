# Leasing names to the kernel

## The problem

A file of the main job cost a mount about 150 requests, and about 100 of them were look-ups along paths that had not changed. Names had been [lent twice](lent-directories.md), and taken out twice.
A name's timeout has three faults. It starts whenever its caller next runs. It travels with the name when the kernel moves that. And the notice that ends it waits for the directory's lock, and before Linux 6.5 also detaches mounts.

## Options

| Option | Outcome |
|---|---|
| Wait each lease out, with a notice where the kernel has one | A trial did this, and reached 38 requests a file for root. Recalls had to be confirmed out of order, which changed the protocol. Terms came out of a budget. A change by the same mount was sent back with `ESTALE`, which spent the kernel's only retry. On Linux 6.1 replacing a busy input took 0.57 s, and `rm -r` of a used tree 16 s. A caller that got no processor for 4 s left a stale name. Not kept. |
| Give timeouts only to a thread of the mount | It knows when its timeout starts. But it runs outside any program's call, so `umount` can find the mount busy. Not built. |
| **Shut the directory, and end the lease there** | The kernel checks a directory before it uses a name in it, and a notice that takes no lock makes it ask. Kept. |

The third is the design that was [removed the second time](../bugs/permissions/bug-calls-waited-for-lent-names.md). Its idea was sound. What failed, and what is different now:

| Then | Now |
|---|---|
| Nobody looked at a caller until the next path came, so every lease that had ever been given was still owed. One `ls` took 202 s. | Callers are looked at within 0.2 s, and a lease lapses by itself. |
| Leases were waited out one after another, and no signal ended the wait. | All are waited for at once, under the request's own context. |
| Ending a lease walked the whole path, and could need servers. | It opens the directory by its handle, and asks no server. A notice ahead of each reply has the kernel ignore the attributes. |
| Only directories were lent, and only where everybody could search. | Files, links and missing names are too, in any tree. |

It needs no change of protocol, and takes the same path on every kernel. A change never waits for a lease, and the wait that is left falls on the node that has the slow caller.

## Rules that were not obvious

- **A recall of the inode's record ends the name's lease too.** The kernel judges `chmod` and the sticky bit by the owner that the last look-up gave it.
- **A lease is ended before its name moves,** whether by a rename or by a look-up elsewhere. Otherwise a late reply puts its timeout on the new name. The trial had no such rule for look-ups, and once lost a submount in `mounts-follow-two-quick-renames`. That may have been the cause, but we could not show it.
- **A rename's source may not be heard.** It can have changed only if a lease was recalled since the caller's last request, or that request is over 0.25 s old. Only then is `/proc` asked. A rename whose names cannot be seen is refused if such a name has changed in a directory that it has locked.
  That was always `EINTR`, which three tortures then met on a busy machine. We first guessed at two renames to one name, and 4,660 of those gave none. A torture beside 20 busy loops, with each refusal logged, gave one in this place.
  A move that keeps its last name counts as unseen when the mount cannot follow its path, and `overtaken-move-is-not-interrupted` forces that.
  A look-up of a name that the kernel does not have now gives `ESTALE`, so the kernel begins the call again without its cached names. The check of one that it has still gives `EINTR`, since `ESTALE` would detach its mounts.
- **Only a path waits.** A create checks its directory under that directory's lock, which the end of a missing name's lease needs.
- **An overlay checks only its top layer's directory.** We guessed that every use of a name follows a check, and `overlay-shows-no-replaced-name` then showed an old file. A mount stops leasing when an overlay is made on it.

One process of the trial once stopped answering, and its log was lost. None of the trial's code for recalls, notices or metrics is here, and no run of this design has crashed.

## ACLs

Anybody but the owner has the kernel ask for an ACL at each check. `c0d91f9a` let it keep a lent directory's, and a file beneath a default ACL then took 65 requests, as in a tree of mode 2770.
**That gave an old answer, so the commit that added `bound-directory-shows-a-changed-acl` took it out.** A kept ACL never expires, and `getxattr` of a directory that is reached with no check, as the top of a bind mount is, showed it while the mount was stopped.
No check of permissions used it. Such a file now takes about 280 requests.

The kernel has long been let keep that a directory has no ACL, which has the same fault (`bound-directory-shows-a-first-acl`). It is [cured for a mount that runs, and open for one that is stopped](../bugs/permissions/bug-a-bound-directory-missed-a-first-acl.md).

**[The guard](guard.md) has since made kept ACLs safe, for files too.** By itself that took a file beneath a default ACL from 254 requests to 77, and a warm task of five opens from 35 requests and 20 looks in `/proc` to 29 and none.

A check of a file that is not cached, and has no ACL, is answered with `EAGAIN`, which the kernel takes for "go by the mode" and does not keep. The notice that did that job also voided the file's attributes. It trades one request for one look in `/proc` at each open.

**The top directory's ACL is never kept** by Linux 6.12 or 7.3, which make that inode before they hear that the filesystem has ACLs. That is one request for each absolute path, 16 for a file, and now the largest part.
A small FUSE program showed that a synchronous `INIT` does not help. Mounting a subdirectory of a hidden top would, but the mount table would then show a bind mount, which `mount -a` and other tools treat differently.

## What it gains

The main job, as a member of a group, with 32 mounts on a quiet 32-core machine. These are three runs of each in turn, of `SYSTEMS=Paddock LOADS=render ROUNDS=1 TEXTURES=256MiB compare/run`.

| | Files a second | Slowest 1%, ms | Stolen processor time, s |
|---|---|---|---|
| Before (`97d6e3cb`) | 1,001, 1,165, 1,234 | 191, 166, 157 | 1.0, 5.3, 0.8 |
| Leases (`e2c64d8b`) | 1,751, 1,784, 1,895 | 110, 110, 101 | 1.9, 1.0, 0.7 |

FUSE requests on one mount of Linux 7.3, from its trace, in one run of 5 s each. Files were offered at 100 a second, and job starts at 10. The machine was busy, so only counts are given.
Before, the mount fell behind, so those counts are divided by the files that it did make, and are rough.

| | Before | Leases |
|---|---|---|
| A file, as root | 150 | 38 |
| A file, as a member of a group, in trees of mode 2770 | 280 | 65 |
| A file, beneath a default ACL | 370 | 280 |
| A job start, as that member | 3,300 | 770 |

The aim of 27 is missed. Of the 65, 14 are the top directory's ACL, about 15 are checks of directories that are being written to, 4 are files' ACLs, about 5 renew leases, and 13 open, read and close.

| Smaller steps | Gain by itself |
|---|---|
| A change of a directory spares the missing names that have their own grants | A job start fell from 890 requests to 770. The rest had been the mount's own threads, ending leases that were still true. |
| `EAGAIN` for a file that has no ACL | A warm task of five opens fell from 40 requests to 35, and rose from 15 looks in `/proc` to 20. |
| No stack is read where the call's number shows a check | Checks of busy directories fell from 14% of the mount's profile to 7%. |

## How it was tested

Without the wait in `passLeases`, `leased-names-go-at-once` fails, and so does the torture, whose recorded load uses leased names while mounts are paused and killed.
On emulated Linux 6.1 that case has held, and on an overloaded machine has also run out of time, so CI runs a shorter one there.
We first counted a reply as taken only when its caller looked up another name, or was outside FUSE. A caller that went straight into the wait for a lock then held up its directory (`leased-name-goes-beside-a-lock-waiter`).

## Next

- A directory in which an input is replaced every few seconds is never lent, which is about 200 of a job start's 770 requests.
- A directory that is being written to costs a request for its attributes, and one for its ACL, at each of about seven checks a file. A stat sends the same request, so only a delegation of the directory can lend those.
- Leases and loans last 2 s. At 50 files a second a mount renews about six names for each file. Longer ones need a longer window.
