# An election freed a held mount's open files

**Found by** reading the code, and the release by an independent test of the core too.

**How it showed.** A held mount had a file open, and another node removed it. After a change of partition 0's leader, reading it gave `ESTALE`.

**Cause.** Held mounts are known only in the leader's memory. A new leader counted the open files before they had called it.
And a mount that was released stopped reporting until it had its new epoch, which takes long if old calls are slow to end.

**Fix.** A new leader counts nothing for 3 s, which is as long as a silent held mount is remembered (`lease/census.go`). A mount goes on reporting while it rejoins.

**Test.** `TestAHeldMountKeepsItsUnlinkedFiles`, `cases/fences/held-mount-keeps-its-open-files-through-elections` and `cases/fences/released-mount-keeps-its-open-files`.

**Cost.** No deleted file is freed in the first 3 s of a leader of partition 0. A held mount that is out of reach for longer still loses such files, since it has no lease to wait for.
A mount whose name another has taken still stops reporting, once it has been refused a rejoin that it made by itself or at a release.
