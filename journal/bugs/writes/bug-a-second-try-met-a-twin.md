# An open gave ESTALE on a mount in its own PID namespace

**Found by** an independent test of the [fix of racing renames](../names/bug-two-renames-both-won.md), which caused it.

**How it showed.** About one plain `open` in a thousand failed, if another node replaced the file by a rename (`cases/replaced-file-opens-in-own-pid-ns`), or wrote to a file with two names (`cases/linked-file-opens-in-own-pid-ns`).

**Cause.** A look-up that may be a rename's gets a twin, and an open of a twin is sent back to look again. The kernel does that once. If a neighbour had looked up the file's other name meanwhile, the second try got a twin too.
A write was also taken for a rename, since both move the ctime.

**Fix.** For a second after a caller that the mount cannot see is given `ESTALE`, that name gets no twin. A file whose mtime has moved is looked up once more under its first name (`mount/twins.go`).

**Test.** `mount`: `TestAFileOpensInAnotherPIDNamespaceBesideLookUpsOfItsOtherName`.

**Cost.** In that second, such a caller's rename onto that name can again succeed beside another node's. To serve the open of a twin instead would give the file pages that no recall reaches.
