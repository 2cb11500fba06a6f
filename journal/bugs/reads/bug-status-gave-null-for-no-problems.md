# `status --json` gave `null` for no problems

**Found by** an independent test of the fixes, before they were released.

**How it showed.** Scripts that wait for `"problems": []` never saw a well cluster.

**Cause.** The complaints about failure domains were joined by `slices.Concat`, which makes nil of empty lists.

**Fix.** They are appended.

**Test.** `cmd/paddock`: `TestTheListsOfAWellClusterAreEmptyAndNotNull`.

**Cost.** None.
