# A rerun through a map never mends a file that a dead node wrote in place

**Found by** a tester, a model, who was trying this release's fixes.

**How it showed.** Every rename of the whole file gave `EIO`. This is new since `b081fdbd`, which refused only the first.

**Cause,** from reading. The bound on a dead writer's loss fills `Missing`, so `replaceMissing` takes it for a known loss, which no page replaces.

**It is open,** and no fix has been tried. Store whether a loss is known or only bounded.

**Test.** `rerun-through-a-map-makes-a-file-complete`.
