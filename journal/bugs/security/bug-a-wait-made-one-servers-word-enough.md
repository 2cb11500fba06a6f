# After 2 s, a revoked server's own word opened a block server

**Found by** the case `revoked-server-opens-no-block-server`.

**How it showed.** A block server that had missed a revocation could reach only the revoked server, and admitted it.

**Cause.** It [settled for one server's word](bug-a-revoked-server-opened-a-block-server.md) if no second answered in 2 s, or if the first named no other.

**Fix.** It waits for a second. With two replicas or more, a filesystem that works has two metadata servers up. With one replica it may have only one, so there it settles as before.

**Test.** `credential`: `TestNoWaitMakesOneServersWordEnough`, and that case.

**Cost.** A block server that starts, and reaches only one metadata server, counts as down until it reaches another. Two that both missed the revocation still open it.
