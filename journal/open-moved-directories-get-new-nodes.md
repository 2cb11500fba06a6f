# A directory that another node moves is a new one to the kernel

**Found by** independent tests of the mount.

**How it shows.** Two processes on one node hold a directory's `flock` (`directory-lock-outlasts-a-move`), and mounts beneath it that `/proc` does not show are detached (`unseen-mounts-follow-a-rename`).

**Cause.** The mount gives a directory a new node in each place, since the kernel cannot always move the old one: from another parent that takes the lock of renames, and gives `ESTALE` if it is taken.

**Tried.** A directory kept its node if it was open, or was met by an unseen caller. A thread of the mount first found it in the new parent under a name that no file can have, trying until that lock was free,
and the caller's walk was started again with `ECHILD`. Both cases then held once, and so did `moved-bearer-is-found-beside-renames`.

It is not merged, because it was not tested in time. It also needs Linux 7.3, made a load of renames 2.6 times slower, and a `mkdir` of the old name still detached unseen mounts.
The kernel does not list mount namespaces to a process in another PID namespace, so those mounts cannot be found in that way.
