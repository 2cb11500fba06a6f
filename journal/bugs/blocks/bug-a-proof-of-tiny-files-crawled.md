# A proof of tiny files crawled

**Found by** the case `thinned-archive-heals`, once its arena could be merged.

**How it showed.** A refilled server with 32 MiB in 2.4 million files stayed in `catching_up` for over a minute.

**Cause.** A proof made three calls for every 16 pieces, however small.

**Fix.** A batch takes up to 256 pieces while it has under 64 KiB. A million then take 10 s where they took 24.

**Test.** `check`: `TestAProofTakesManyTinyPiecesAtOnceAndFewLargeOnes`. Case: `thinned-archive-heals`.

**Cost.** None.
