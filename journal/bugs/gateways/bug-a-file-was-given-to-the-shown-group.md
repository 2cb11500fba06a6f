# A file was given over NFS to a group that its owner is not in

**Found by** an independent test of gateways.

**How it showed.** `setfacl -m g:300:r`, and then `chgrp 300` over NFS, gave the file to that group.

**Cause.** The NFS server is shown that group as the owning one, and lets an owner "change" to the group that a file has.

**Fix.** The mount refuses that with `EPERM`.

**Test.** `nfs-outsider-cannot-give-a-file-to-a-group`.

**Cost.** A member of that group must make such a change on a mount.
