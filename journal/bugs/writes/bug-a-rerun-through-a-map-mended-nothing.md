# A rerun through a map never mends a file that a dead node wrote in place

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** Every rename of the whole file gave `EIO`. This is new since `b081fdbd`, which refused only the first.

**Cause.** The bound on a dead writer's loss fills `Missing`, so `replaceMissing` takes it for a known loss, which no page replaces.

**Fix.** A loss is known only if a mount has reported it, and then it has a number. Pages count for every other.

**Test.** `rerun-through-a-map-makes-a-file-complete`.
