# With no leader, a revocation skipped the block servers

**Found by** an independent test of the servers' fixes, before they were released.

**How it showed.** `credential revoke` said "Revoked", told no block server, and did not name them as missed.

**Cause.** To reach added servers it had come to take its list from `status`, which gets the block servers from the leader.

**Fix.** Without a leader it uses those of `cluster.json`.

**Test.** `cmd/paddock`: `TestARevocationIsTakenToBlockServersWithoutALeader`. Case: `revocation-reaches-block-servers-without-a-leader`.

**Cost.** None.
