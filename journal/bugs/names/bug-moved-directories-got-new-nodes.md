# A directory that another node moved was a new one to the kernel

**Found by** independent tests of the mount.

**How it showed.** Two processes on one node held a directory's `flock` (`cases/locks/directory-lock-outlasts-a-move`). Mounts beneath it that `/proc` does not show were detached (`unseen-mounts-follow-a-rename`).
One whose mounts were seen gave `ESTALE` beside this node's renames (`moved-bearer-is-found-beside-renames`).

**Cause.** The mount gave a directory a new node in each place, since the kernel cannot always move the old one: from another parent that takes the lock of renames, and gives `ESTALE` if it is taken.

**Fix.** A directory keeps its node. A thread of the mount first finds it in the new parent under a name that no file can have, trying until that lock is free, and the caller's look-up then cannot fail (`mount/moves.go`).
If the parent is locked, the directory gets a second node as before. An open of that is refused once with `ESTALE` while the first is open, and the kernel's second try brings the first back.
For an unseen caller, a directory is also set aside before its old name is denied, and the walk is started again with `ECHILD` (`mount/vacancies.go`, Linux 7.3).

Two short cuts were wrong, as a load of moves showed. To hand out the node when the parent was locked let the mount's tree and the kernel's part, and one call in 400 gave `ESTALE`.
To use one hidden name twice let the kernel check it without the parent's lock, which the mount then took for free.

Under that load, with about 25 moves a second among three directories, 80 of 830 exclusive locks had a second holder before. Now none has, or about one in 1,000 on a mount in its own PID namespace.
[What is left](open-moved-directories-get-new-nodes.md).

**Test.** `mount`: `TestADirectoryKeepsItsNodeWhenAnotherMountMovesIt`; `cases/names/moved-directories-give-no-errors`.

**Cost.** The first look-up of a moved directory starts a thread. It waits 10 ms if its caller is unseen, and 30 ms if the parent is locked. Under that load, calls were two to four times slower.
On a mount in its own PID namespace, about one call in 50,000 then gave `ECHILD`, and one rename in 300 gave `ESTALE`, where one in 2,000 had.
