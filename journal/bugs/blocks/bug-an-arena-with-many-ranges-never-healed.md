# An arena with many ranges never healed

**Found by** independent tests of the disks and of the protocol.

**How it showed.** After 800,000 scattered deletes in one arena, or as many one-byte pieces, a server stayed in `catching_up` with `message too long`. The arena kept one copy.

**Cause.** `Survey` gave all of an arena's ranges in one message, and every merge, proof, sweep and check needs it.

**Fix.** A survey that is too long is asked for in pages, by a new call. Any other is still one call.

**Test.** `block`: `TestAnArenaWithTooManyRangesForOneMessageIsMerged`. Cases: `thinned-archive-heals`, `tiny-pieces-stop-no-healing`.

**Cost.** A new call, `block.SurveyPage`. Such an arena heals only once its servers are upgraded.
