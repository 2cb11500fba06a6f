# A late revocation took a later delegation

**Found by** seed 682446274550036 of the simulation, 1 of 1,500 new ones, which then failed 8 runs of 586, and none of 630 with the fix.

**How it showed.** After an outage, one mount had a file exclusively while another still trusted its shared delegation, and so its pages.

**Cause.** A revocation named only the holder. One that was due for an earlier delegation took a grant that was 50 ms old. The trace does not tell whether its transaction was delayed, or the queue had missed the release.

**Fix.** Each shared grant has a number. A recall is timed for that number, and a revocation takes no other.

**Test.** `TestALateRevocationSparesALaterGrant`, `TestALaterGrantHasItsOwnTimeThoughNoReleaseWasHeard`.

**Cost.** A row of Readers holds the time of its grant, where it held 1; old rows need no change. A claim reads one more key for each holder.
