# A slow server held up its own drain

**Found by** us, while we looked for ways in which a sick block server is worse than a dead one.

**How it showed.** In a test, a new copy took 90 s to fill from a disk whose reads took 10 s, though a quick server had nearly all of it.

**Cause.** A move reads the leaving copy first, so that the arena depends on no fewer originals, and a merge took all that it could from each source in turn.

**Fix.** A merge gives up a fetch that takes a second more than eight times what the rate allows, if another source has yet to be tried. It comes back to that source last, for what only it has. The old copy still stays until the listed ones are proved.

**Siblings.** Refills and rebuilds use the same merge. Compaction has one source.

**What is left.** Each arena waits that second anew, and a source that is slow by less is still read.

**Test.** `block`: `TestASlowSourceGivesOnlyWhatNoOtherHas`.
