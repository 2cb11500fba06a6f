# A fenced writer kept a program busy

**Found by** an independent test of the fixes for running programs.

**How it showed.** After a rejoin, a descriptor that could never write again made starts on other nodes give `ETXTBSY`.

**Cause.** Writers were counted by file, so the count outlasted their epoch.

**Fix.** They are counted in the draft, and one that has failed counts for nothing.

**Test.** `fenced-writer-keeps-no-program-busy`.

**Cost.** None.
