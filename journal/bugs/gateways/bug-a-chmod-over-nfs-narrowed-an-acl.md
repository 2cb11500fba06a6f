# A chmod over NFS narrowed an ACL

**Found by** an independent test of [the fix for ACLs over NFS](bug-nfs-ignored-acls.md), which caused it.

**How it showed.** After `chmod u+x` over NFS, a user whom the file's ACL names was refused on every node.

**Cause.** The client sends back the narrower mode that it was shown, and its group bits become the mask.

**Fix.** Where no group needs those bits, they show the mask, for a group without members, so nothing is lost on the way back. Elsewhere a `chmod` that would drop unseen rights is refused. To keep those rights instead would let `chmod 700`, which can be the same request, shut nobody out.

**Test.** `nfs-chmod-spares-the-acl`, `nfs-chmod-shuts-out-a-named-user`, `TestAModeThatIsSentBackDropsNoRightUnseen`.

**Cost.** Such files show group 4294967293 over NFS, and some `chmod`s give `EPERM`. The first `chmod` of a new file [can still narrow what it inherited](bug-a-chmod-over-nfs-was-taken-for-a-copy.md).
