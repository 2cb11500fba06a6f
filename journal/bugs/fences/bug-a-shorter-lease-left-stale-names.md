# A shorter lease left stale names

**Found by** an independent test of the leases.

**How it showed.** The servers were restarted into a lease of 2 s, and a mount was cut off as the lead moved. It found a name 1.7 s after its `unlink` had returned (`cases/fences/shorter-lease-leaves-nothing-stale`).

**Cause.** A new leader waited out its own window for the watches that it inherited, and not the longer one that they had been given.

**Fix.** It waits out the longest window that any leader gives, which is 4 s.

**Test.** `cache`: `TestLeaderWithAShorterLeaseWaitsOutTheWindowThatWasGiven`.

**Cost.** With a lease under 5.3 s, a dead mount's cached keys hold up changes for 4 s after an election, where they did for three quarters of the lease.
