# A map's filler hid another node's truncation, and then undid it

**Found by** an independent test of the mount.

**How it showed.** A process kept storing to the first byte of a mapped file of 3,000 bytes. Another node rewrote a few bytes, and then cut the file to 1,000. A `stat` on the first node still said 3,000, and after two `msync` calls the file was that long again everywhere, with zeros at its end.

**Cause.** The rewrite had the page written back, so the draft held all 3,000 bytes, and the file's size counted them, though only one was a store. The page was then read again at that size, with zeros. That filler was not stale, so it was published.

**Fix.** A piece of a map counts towards the size, and the end of a read, only up to its last store (`piece.reach`).

**Test.** `TestFillerHidesNoTruncationByAnotherMount`, and `cases/maps/stored-to-map-undoes-no-truncation`.

**Cost.** None.
