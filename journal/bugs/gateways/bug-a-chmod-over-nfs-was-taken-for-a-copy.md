# A chmod over NFS was taken for the end of a copy

**Found by** an independent test of the mount.

**How it showed.** `chmod u+x` over NFS took away a group's right to write, if the file had once been made over NFS and anybody had just written it.

**Cause.** The `chmod` that ends a copy may narrow the mask. Any first `chmod` within 5 s of the file's change time counted as one.

**Fix.** Only the NFS server's own writes keep a copy going, and a gap of 5 s ends it for good. A mode that only adds execute bits to the shown one never counts.

**Test.** `nfs-chmod-after-an-edit-spares-the-acl`, `nfs-chmod-spares-a-new-files-acl`, `TestACopyMayNarrowTheMaskUnlessItLooksLikeAnEdit`.

**Cost.** Where the mode hides rights, the `chmod` that ends the copy of a program, or a copy that stalled, can give `EPERM`. Other changes straight after a save are the same request as a copy's, and still narrow the mask: `nfs-write-protecting-spares-a-new-files-acl`. To refuse those would fail ordinary copies.
