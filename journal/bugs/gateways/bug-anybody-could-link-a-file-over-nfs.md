# Anybody could link any file over NFS

**Found by** an independent test of gateways.

**How it showed.** A user who might not read a file gave it a name in her own directory.

**Cause.** NFS-Ganesha checks only the directory, and links as root.

**Fix.** The mount cannot learn the user, so it allows the link only if each user who may write that directory could make it. `link_support = false` would have refused them all.

**Test.** `nfs-outsider-cannot-link-a-file`, `TestALinkForAnUnknownUserNeedsTheRightOfEachWriter`.

**Cost.** Over NFS, an owner gets `EPERM` for a link in a shared directory to a file that its other writers may not write.
