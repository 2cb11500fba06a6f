# A mount lost its open files just after it rejoined, or behind one bad route

**Found by** an independent test of fences.

**How it showed.** With a lease of a minute, a held mount that read an unlinked file rejoined, and got `ESTALE` seconds later. With any lease, so did a held mount whose route to the leader was bad for 9 s.

**Cause.** A census waited only for the epochs that there were when it began, and a held mount's report was forgotten after 3 s. The new epoch's first report could come later than that, and so could a detour.

**Fix.** A census also waits for an epoch that rejoins in [its first 3 s](../blocks/bug-rejoins-kept-a-census-from-ending.md). A silent held mount's last report counts for a lease, or 10 s, though nobody waits for it (`lease/census.go`, `lease/held.go`).

**Not covered.** A new leader has no such report, and waits only 3 s for one.

**Test.** `lease`: `TestACensusWaitsForTheNewEpochOfAMountThatRejoins`, `TestTheOpenFilesOfAHeldMountCountForALeaseAfterItFallsSilent`. Cases: `rejoined-mount-keeps-its-open-files`, `held-mount-keeps-its-files-beside-a-bad-route`.

**Cost.** A rejoin delays a census by a tenth of a lease. The unlinked files of a held mount that dies are freed after a lease, and not 3 s.
