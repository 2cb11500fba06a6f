# Access said yes to a squashed root

**Found by** an independent test of the mount's fixes.

**How it showed.** `test -w` succeeded for a file that root could not then open (`cases/permissions/squashed-root-is-told-no`).

**Cause.** The kernel answers `access` by itself, from the file's attributes, and allows root everything.

**Fix.** On a squashed mount no attributes are lent, so the kernel asks for them first. If `/proc` shows root in `access`, and the servers would refuse what it asks about, that request fails.
Directories are not covered: the request for the last one of a path cannot be told from those for the others.

**Test.** `cmd/paddock`: `TestASquashedRootIsNotToldThatItMayWriteRootsFile`.

**Cost.** On squashed mounts, one more request for each `stat` and `open` of a cached file, and for root a look at `/proc`.
