# A look vouched for half a file

**Found by** an independent test of the fixes for unclosed files.

**How it showed.** A task ran `[ -s tmp ]`, `chmod` or `touch` on the file that it was writing. Its mount died, and another node moved half a file into place.

**Cause.** Those calls publish the mount's writes first, and that passed for a sync.

**Fix.** Such a publication says that the writers go on, as the timer's does. So do those for a read, a link or a rename.
A second test found that `SEEK_HOLE` and an unlock had been missed, and that `syncfs` and a reader's `fsync` did not take the word back. The first two are fixed.
With `782ea23c` those syncs did. A third test then had another task's `syncfs` vouch for half a file (`syncfs-does-not-vouch-for-another-tasks-file`), so "Prefer two false errors to two false successes" undid that. It also found that a read-only map still ends a save, for which no fix was tried.

**Test.** `killed-mounts-file-replaces-nothing-after-a-look` and `chmod-does-not-vouch-for-a-killed-mounts-file`, and `grep-does-not-vouch-for-a-killed-mounts-file`.

**Cost.** One more commit at the close of a file whose times or mode were set after its last write, as by `cp -p` and `tar`.
