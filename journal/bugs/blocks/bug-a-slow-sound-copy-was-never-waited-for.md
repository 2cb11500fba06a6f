# A slow copy was never waited for while the other lacked the bytes

**Found by** an independent test of the servers.

**How it showed.** One copy was refilling, and the other took 0.8 s to answer. A read gave `EIO` at `--patience`.

**Cause.** When one copy says "not here", the reader returns so that the extent can be looked up again. Each new try began at the first round, so
its timeout never grew beyond 0.6 s.

**Fix.** The reader remembers how far such a piece has got.

**Test.** `data`: `TestASlowCopyIsWaitedForWhileTheOtherLacksTheBytes`. Case: `slow-reader-outlasts-a-refill`.

**Cost.** None.
