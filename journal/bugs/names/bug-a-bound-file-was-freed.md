# A bound file, and an open directory, were freed under their users

**Found by** independent tests of the mount.

**How it showed.** A bind mount of a file gave `ESTALE` seconds after another node replaced the file (`cases/names/bound-file-outlives-its-name`). So did an `O_PATH` descriptor,
and `fstat` of a removed directory (`cases/names/open-nameless-nodes-stay`).

**Cause.** Only files that the kernel had opened through the mount were reported as open.

**Fix.** Every regular file is reported until the kernel forgets it. So that its cache keeps nothing from being freed, the kernel is told to prune
files that have not been looked up for a second (`mount/holds.go`). That needs Linux 6.18. A directory's last attributes are kept with its node.

**Test.** `mount`: `TestWhatTheKernelHoldsWithoutAnOpenOutlastsItsName`.

**Cost.** Each renewal also lists the files that were looked up in the last 1.5 s, and a file that another node has just looked at is freed up to that much later.
The kernel now forgets idle files, and looks up a forgotten name for one caller at a time. So during an outage the others outlast `SIGKILL` until the first has ended: `sigkill-ends-a-second-lookup`, which held at `f7c9a75`.
