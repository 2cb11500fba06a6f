# A slow server held up its own drain

**Found by** us, while we looked for ways in which a sick block server is worse than a dead one.

**How it showed.** In a test, a new copy took 90 s to fill from a disk whose reads took 10 s, though a quick server had nearly all of it.

**Cause.** A move reads the leaving copy first, so that the arena depends on no fewer originals, and a merge took all that it could from each source in turn.

**Fix.** A source says how long its disk took over each fetch. If that is over a second, and another source has yet to be tried, the merge comes back to this one last, for what only it has. The old copy still stays until the listed ones are proved.

**Rejected.** We first timed the fetch at the receiver, which needed no new field. That took a source with a low `--rebuild-rate` for slow, and `TestADrainKeepsToItsServersRateAndMovesFewArenasAtOnce` failed.

**Siblings.** Refills and rebuilds use the same merge. Compaction has one source.

**What is left.** Each arena makes one slow fetch anew, so a drain of very small arenas gains nothing. A source that is slow by less, or whose link is slow, is still read.

**Test.** `block`: `TestASlowSourceGivesOnlyWhatNoOtherHas`.
