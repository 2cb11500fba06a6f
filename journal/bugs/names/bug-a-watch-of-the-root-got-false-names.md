# A watch of the top directory got names that no file has

**Found by** an independent test of the mount.

**How it showed.** After a file anywhere was locked, an inotify watch of the top directory gave `EINVAL` for ever, if it was read with the buffer
that inotify(7) calls sufficient (`cases/names/root-watch-gets-true-names`).

**Cause.** The mount's own threads opened files in the root, under names longer than `NAME_MAX`, and the kernel reported those opens.

**Fix.** They [no longer open anything there](../maps/bug-calls-deadlocked-on-the-top-directory.md) but by its true name.

**Test.** `mount`: the `watch` parts of `TestVisitorsNeedNoLockOfTheRoot`.

**Cost.** A watch of a file's own directory may be told of an open and a close that the mount made.
