# A sweep after a salvage destroyed moved pieces

**Found by** an independent test of the fixes to the servers.

**How it showed.** While the survivor was down, a repack moved 200 old files, and both of their block servers were drained. The new holders started 5 s after the salvage. Every file was lost.

**Cause.** A sweep heeded a salvage only when it looked for evidence about bytes that a listed copy held. These held nothing, so it discarded every gap on them, or dropped the arena's record.
When the real copies were offered back, the discards won.

**Fix.** A salvaged partition refuses to give its reverse map to a sweep of an arena that has a record, until fsck has repaired it. So that sweep discards and drops nothing.

**Test.** `sim`: `TestASweepAfterASalvageSparesMovedPiecesThatNoListedCopyHolds`. Cases: `moved-pieces-survive-a-drain-and-a-salvage`, `moved-pieces-survive-a-drain-and-a-salvage-all-up`.

**Cost.** Between a salvage and its repair, empty arenas stay, and so do dead pieces on a copy that missed their discard. One optional field in a call between metadata servers.
