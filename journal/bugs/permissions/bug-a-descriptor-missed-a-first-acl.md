# A descriptor missed a file's first ACL

**Found by** an independent test of [the fix for old rights](bug-the-kernel-judged-by-old-rights.md).

**How it showed.** 12 s after `setfacl` on another node, `fgetxattr` said that there was no ACL.

**Cause.** The open's check left the kernel knowing that there was none, and `fgetxattr` asks for no attributes.

**Fix.** The kernel may keep that only of a directory that is not open.

**Test.** `descriptor-shows-a-first-acl`, `TestACLs`.

**Cost.** A notice for each open of a directory and each check of another user's file. The next `stat` of it makes a request.
