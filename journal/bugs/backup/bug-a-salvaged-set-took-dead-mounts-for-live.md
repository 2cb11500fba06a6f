# After the salvage of a set, dead mounts still counted as live

**Found by** the model that fixed the tester's finds, by reading the code around them.

**How it showed.** In the simulation, a program that a mount had run gave `ETXTBSY` to every writer, after a repair. The first guess was that its delegations would stay too, but those are revoked after a lease.

**Cause.** fsck installed only the fences that partition 0 lists. It lists a fenced epoch for an hour, so a salvaged set's copy may be older. If it is partition 0 that goes back, it forgets epochs that nobody has fenced.

**Fix.** The rule is also applied to every epoch that a partition's rows name. One that was given out and has no record is fenced.

**Test.** `TestRepairFencesTheEpochsThatOneSetHasForgotten`.

**Cost.** A scrub reads one record in partition 0 for each live epoch that a slice meets.
