# NFS let an outsider make a setgid program

**Found by** an independent test of the mount.

**How it showed.** A user whom an ACL let into a setgid directory ran `chmod 2771` over NFS, and had a program that ran in a group which was not theirs.

**Cause.** NFS-Ganesha judges that bit by the group that it is shown, which can be a named one, and then acts as root.

**Fix.** The mount refuses the bit where a named group is shown. A directory may keep one that it has.

**Test.** `nfs-outsider-cannot-make-a-setgid-program`, `TestAMemberOfTheShownGroupCannotGrantTheRealOne`.

**Cost.** A member of both groups is refused too, since the server does not say who asks.
