# An NFS lock was reclaimed after another node had held it

**Found by** an independent test of gateways.

**How it showed.** The NFS server crashed. Another node took a workstation's lock, wrote, and let go. The workstation then got its lock back, with no error.

**Cause.** A grace period keeps out only the server's own clients.

**Fix.** The example has `Graceless`, so every reclaim is refused.

**Test.** `nfs-lock-is-not-reclaimed-after-another-holder`.

**Cost.** No lock outlasts a restart of the NFS server.
