# A restore that had been undone condemned the servers of the next

**Found by** an independent test of [the rule that two servers show an abandoned history](bug-a-later-roster-outlived-a-restore.md), which brought the bug in.

**How it showed.** Five metadata servers were put back to one backup, and then three of them to a later one. When the other two started, the three exited.
Started again, all five gave up their disks, and no partition had a leader.

**Cause.** The two brought the gaps of the first restore. The later backup had their marks from inside those gaps, so it passed for the abandoned history.

**Fix.** A server that has carried on from a mark in one of its own gaps knows that a restore was undone, and is judged only by gaps newer than that start (`witness/gaps.go`).
A start records its gap only after its disk has passed, so one server that is put on the later backup by mistake is still refilled.

**Not covered.** A server that took no part in the first restore has no such gap, and nor has one that first starts on the later backup after those left out have been heard.

**Test.** `witness`: `TestARestoreThatWasUndoneCondemnsNobody`. Case: `second-restore-survives-late-servers`.

**Cost.** None.
