# NFS confirmed writes that a fence had dropped

**Found by** an independent test of gateways.

**How it showed.** After a fence and a rejoin of the gateway, WRITE, COMMIT and close all succeeded, and the file lacked bytes.

**Cause.** A loss is told once. NFS-Ganesha heard it in another client's call, and then synced through a new descriptor.

**Fix.** The example export has `NFS_Commit`, so each write is synced, by the descriptor that made it, before it is confirmed.

**Test.** `nfs-commit-confirms-no-lost-write`.

**Cost.** Each NFS write waits for a publication.
