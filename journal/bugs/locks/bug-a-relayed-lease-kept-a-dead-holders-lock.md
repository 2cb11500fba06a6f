# A relayed lease kept a dead process's lock

**Found by** an independent test of [relayed renewals](../fences/bug-one-unreachable-server-fenced-every-mount.md), before they were released.

**How it showed.** One mount could not reach the leader. A lock's holder on it was killed, and no other node could take the lock until the route was mended.

**Cause.** The mount's renewals went round the bad route, and its unlock did not.

**Fix.** A mount that holds a lock does not renew through other servers, so it is fenced as it used to be.

**Test.** `sim`: `TestMountCutOffFromOnlyTheLeaderLosesItsLocks`. Case: `dead-holders-lock-comes-free-behind-a-bad-route`.

**Cost.** A bad route to the leader of partition 0 still fences the mounts that hold locks.

**Since then** [connections go round a bad route](../blocks/bug-nothing-went-round-one-bad-route.md), and this is what is left when they cannot.
