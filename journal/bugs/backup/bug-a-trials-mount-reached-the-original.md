# A trial's mount was led to the original

**Found by** a review of [the fix for trials](bug-a-trial-restore-destroyed-the-original.md).

**How it showed.** A backup was started beside its original, with every address changed. Files that were deleted through its mount went from the live filesystem.

**Cause.** The copy remembered an added metadata server, which no `cluster.json` lists. The mount asked that one too for its map of leaders, and the original's terms were later.

**Fix.** A map says which addresses its server's description has. A mount or a command ignores one that has none in common with what its own servers gave.

**Test.** `route`: `TestAServerOfAnotherSiteLeadsNoCallAstray`. Case: `trial-mount-keeps-to-the-trial`.

**Cost.** A field at the end of the map. A server of an older release gives none, and is believed.
