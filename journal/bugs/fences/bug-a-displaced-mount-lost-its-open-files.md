# A mount whose name was taken lost its open files

**Found by** reading the code.

**How it showed.** A second mount took the name of one that had `--on-fence resume`. The first stayed held, as it should. A file that it had open gave `ESTALE` some seconds after another node had replaced it.

**Cause.** A held mount [reports its open files](bug-a-held-mount-lost-its-open-files.md) while it waits for its release. After a rejoin was refused with `EBUSY`, it waited no more.

**Fix.** It goes back to waiting. It does not resume by itself again, but a release now reaches it once the other mount has left.

**Test.** `internal/client`: `TestAMountWhoseNameWasTakenKeepsItsUnlinkedFiles`. Case: `displaced-mount-keeps-its-open-files`.

**Cost.** Such a mount makes one call a second until it is unmounted, and counts as any held mount does.
