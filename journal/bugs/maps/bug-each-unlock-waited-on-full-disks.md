# Each unlock of a mapped file waited on full disks

**Found by** us, as a cost of [handing maps back](bug-a-death-that-lost-nothing-failed-a-map.md).

**How it showed.** While the disks were full, each unlock of a file whose map another node had once looked at took 2 s.

**Cause.** The unlock waited for the delegation to be handed back, which follows the publication of the stores. Those were waiting for room.

**Fix.** Once the stores are known to be stalled, an unlock begins the hand-back and does not wait for it. So only the first unlock waits.

**Test.** Case: `locked-map-outlasts-full-disks-after-an-earlier-look`. It watches the clock, so CI does not run it.
