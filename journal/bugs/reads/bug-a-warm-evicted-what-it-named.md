# A warm evicted part of what it named

**Found by** a tester of `b081fdbd`, with `all-that-one-warm-names-is-warm`.

**How it showed.** `paddock warm common shot3` fitted and succeeded, and `common` was then gone.

**Cause.** A chunk that was protected already stayed where it was, unless that was in the oldest quarter. The rest of the same warm could evict it.

**Fix.** A warmed chunk stays until as many bytes as the cache's room have been protected after it, wherever it lies. If its segment goes sooner, it is copied then.
To append it again at each warm would be simpler, but tasks that warm the same inputs would then push out everything else with duplicates. A warm's own read no longer counts as a use, or it would count twice.

**Test.** `TestAllThatFitsStaysWarmWhereverItLay`.
