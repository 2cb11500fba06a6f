# A truncation over NFS kept the setuid bit

**Found by** an independent test of gateways.

**How it showed.** One user truncated another's setuid and setgid program over NFS, and it kept both bits.

**Cause.** NFS-Ganesha truncates as root, so the kernel asks for nothing to be cleared. An export of ext4 does the same.

**Fix.** The mount takes that server's truncations for those of a user without `CAP_FSETID`.

**Test.** `nfs-truncation-clears-setuid`.

**Cost.** A client that is root, on an export that does not squash it, clears the bits too.
