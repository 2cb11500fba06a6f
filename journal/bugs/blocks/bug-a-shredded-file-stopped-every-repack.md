# A shredded file stopped every repack

**Found by** an independent test of the servers.

**How it showed.** A file of 1 MiB had 4 bytes of every 16 written again. Every `scrub --repack` then failed with `a transaction may change 8388608 bytes at most`.

**Cause.** A move repoints all of a piece's extents in one transaction, and its failure ended the whole batch.

**Fix.** Moves that are too much for one transaction are split. A piece that is too much by itself stays where it is.

**Test.** `reclaim`: `TestAPieceWithTooManyExtentsToMoveHoldsUpNoOther`. Case: `repack-passes-a-shredded-file`.

**Cost.** Such a piece keeps its arena from being emptied.
