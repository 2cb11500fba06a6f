# A chmod over NFS narrows an ACL

**Found by** an independent test of [the fix for ACLs over NFS](bug-nfs-ignored-acls.md), which caused it.

**How it showed.** After `chmod u+x` over NFS, a user whom the file's ACL names was refused on every node.

**Cause.** The client sends back the narrower mode that it was shown, and its group bits become the mask.

**Considered, and not built.** To keep the bits that were not shown would let `chmod 700`, which is the same request, succeed and shut nobody out. To refuse a `chmod` that would drop such bits is left to try. It must not fail creates or `cp -p` under a default ACL.
