# One epoch took arenas without end

**Found by** an independent test of the protocol.

**How it showed.** A read-only credential took 600,000 arenas. Its fence then took each leader in turn past 2 GiB.

**Cause.** Nothing bounded an epoch's tenures, and a fence sees to all of them at once.

**Fix.** A read-only credential gets `EROFS`. An epoch with 2,048 tenures is asked to seal them, and waits for its next.

**Test.** `arena`: `TestAReadOnlyCredentialIsLentNoArena`, `TestAnEpochWithVeryManyTenuresWaitsForAnother`. Case: `many-arenas-stop-nobody`.

**Cost.** One read for each arena that is lent. A credential that may write can still multiply the bound by joining many times.
