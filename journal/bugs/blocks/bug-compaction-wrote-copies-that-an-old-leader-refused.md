# Compaction wrote copies that an old leader refused

**Found by** reading the code.

**How it showed.** Halfway through an upgrade from `f7c9a75`, a repack took the room in use from 48 MB to 116 MB, and it did not come back while we watched (`cases/compaction-beside-an-old-leader-wastes-nothing`).

**Cause.** A moved piece now has a note, which an old leader takes for a bad copy. The compactor tried again from each copy, and a sweep of those bytes needs a call that the old leader lacks.

**Fix.** The compactor asks the partition's leader before it writes, and passes over one that is old.

**Test.** `reclaim`: `TestNothingIsCopiedForALeaderThatWouldRefuseIt`.

**Cost.** One more small call for each move. A partition is not compacted while an old server leads it.
