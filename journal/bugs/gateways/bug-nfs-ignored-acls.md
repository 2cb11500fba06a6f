# NFS let in those whom an ACL kept out

**Found by** an independent test of gateways.

**How it showed.** Over NFS the crew of a show was refused, and a member of its owning group read and overwrote it.

**Cause.** Debian's NFS-Ganesha opens files as root, reads no ACL, and takes the mask in the mode for the owning group's rights. An export of ext4 does the same, and no setting changes it.

**Fix.** The mount shows that program a mode and a group that give nobody more than the ACL does. Nothing that has an ACL is lent to the kernel, which would answer for the mount. To refuse all such files would have shut out the crew too, and a mount option would have left the default open.

**Test.** `nfs-keeps-a-show-to-its-crew`, `TestAModeInPlaceOfAnACLAdmitsNobodyMore`, `TestACLs`.

**Cost.** Each use of an inode that has an ACL makes requests of the mount, and root's read /proc twice. Over NFS only one of an ACL's groups has its rights.
