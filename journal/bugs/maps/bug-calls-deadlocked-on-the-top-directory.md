# Calls deadlocked on the top directory's lock

**Found by** an independent test of the mount's fixes.

**How it showed.** On a mount in its own PID namespace, a `link` into the top directory hung if another node had appended to the file, and so did
whatever else needed that directory (`cases/link-of-a-grown-file-own-pid-ns`). On any mount, `futimens` or `lseek` of a mapped file there gave `EIO` after 10 s,
beside a rename of it (`cases/maps/times-of-a-mapped-file-beside-a-rename`).

**Cause.** To drop a file's pages or deliver its size, a thread of the mount opens the file. It found it by a look-up in the root, which takes the root's lock.
The request that waited for the thread held that lock, or held the file's, which the root's holder wanted.

**Fix.** The thread opens the file by handle, which takes no lock. Where that is not allowed, it looks in a directory that only such threads can find (`mount/routes.go`).
That second way still takes the root's lock once after the kernel has shed its cached names, so the deadlines stay. `docs/posix.md` says what is left.

**Test.** `mount`: `TestVisitorsNeedNoLockOfTheRoot`, by both ways.

**Cost.** A few more system calls for each visit.
