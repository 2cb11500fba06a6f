# A revocation whose save failed was never saved

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** In a test, a server whose disk was full for a moment kept a revocation only in memory, so a restart of every such server would forget it.

**Cause.** Revocations were saved only when they were news.

**Fix.** A failed save is repeated in each round of comparing.

**Test.** `credential`: `TestARevocationThatCouldNotBeSavedIsSavedLater`.

**Cost.** None.
