# A hung block disk passed for well while no mount wrote to it

**Found by** an independent test of the servers.

**How it showed.** `status` said that all was well. When another server died, rebuilds chose the hung one, and arenas kept one copy.

**Cause.** Only the appends of mounts and of compaction counted as work that the disk owed.

**Fix.** Every commit, merge and write of the ledger counts, with a bound of 5 s, so that a slow disk in a rebuild is not called down (`block/stall.go`).

**Test.** `block`: `TestADiskThatHangsIsStalledThoughNoMountWrites`. Case: `hung-block-disk-holds-up-no-rebuild`.

**Cost.** The volume's lock is taken twice more for each write and each commit.
