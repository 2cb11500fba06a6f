# One stored byte excused the lost bytes of its whole page

**Found by** a tester, a model, on real mounts.

**How it showed.** An outage dropped a write of 1,000 bytes. Another node stored a flag elsewhere in that page, and the file then replaced a good one, with zeros where the write went.

**Cause.** The kernel writes back the whole page, and the servers took all of it for new bytes.

**Fix.** A publication marks the pages of a map. They replace nothing of a loss whose place is known, since that was of `write` calls (`replaceMissing` in `fs/namespace/intent_missing.go`).

**Test.** `TestThePagesOfAMapReplaceOnlyWhatMayHaveBeenStores`. Case: `stored-byte-excuses-no-lost-neighbour`.

**Cost.** One more byte for each piece of a publication. Lost `write` calls cannot be mended through a map.

**What is left.** If the loss may be anywhere, a truncation and one store to every page make the file complete. To refuse that would refuse every rerun in place of a program that writes through a map, and a store of the same bytes cannot be told from none.
