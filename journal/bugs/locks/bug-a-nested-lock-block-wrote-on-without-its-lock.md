# A nested lock block wrote on without its lock

**Found by** an independent test of the bar on lost locks, and by reading it.

**How it showed.** After `exec 9>db.lock; flock 9`, a fence and a rejoin, `{ flock 9; cp result db; } 9>other.lock` replaced the next holder's synced file.

**Cause.** The exception for `{ ...; } 9>&-` took any descriptor with `FD_CLOEXEC` for one that is withheld. A shell's saved copy has that under every redirection, and Python's descriptors always do.
A shell whose child was spared was also remembered as blameless itself.

**Fix.** The mount notes the numbers under which the opener had the file, and spares children only while those are closed. It does not remember such an ancestor (`mount/heirs.go`).

**Test.** `mount`: `TestALostLockBarsTheChildrenOfAShellThatRedirectsItsNumber`. Case: `lost-lock-bars-a-nested-lock-block`.

**Cost.** A lock on an inherited descriptor reads the opener's descriptors in `/proc` once more.
