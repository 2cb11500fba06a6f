# `access` misled a squashed root about directories and overlays

**Found by** an independent test of the [first fix](bug-access-said-yes-to-a-squashed-root.md), which caused the second half.

**How it showed.** `test -w` said yes of a directory that root could not write (`cases/permissions/squashed-root-is-told-no-of-a-directory`), and no of a file in an overlay that it could
(`cases/permissions/squashed-root-may-write-through-an-overlay`). `chdir` into a closed directory succeeded.

**Cause.** The kernel makes the same request for the file that `access` asks about, for each directory on the way, and for an overlay's lower file.

**Fix.** Before it refuses, the mount reads the call's path and follows it, from the caller's root and working directory. A directory is refused only if the path ends there.
If the path ends on another filesystem, the file is an overlay's, which needs only to read it. `chdir` needs the same permission of every directory, so no path is read (`mount/squash.go`).
A first form hung, since an overlay asks in the middle of a look-up that the mount's own walk then waits for. A walk that meets a lock is now left behind (`mount/attempts.go`).

**Test.** `cmd/paddock`: `TestAccessTellsASquashedRootTheTruthOfDirectoriesAndOverlays`, and both cases.

**Cost.** On squashed mounts, root's steps along a path read `/proc`, and its `access` walks the path again for each directory on it that lacks the permission. A mount that cannot see the call still says yes.
