# A link that had just turned slow refused a rejoin

**Found by** an independent test of [the fix for slow links](bug-a-slow-link-hid-a-fence-from-a-rejoin.md), which brought it.

**How it showed.** A rejoin straight after a fence was refused, if the mount's link had turned slow one to three renewals earlier.

**Cause.** The mount judged how late an answer was by its last renewal, which had been as late. It had yet to report the longer round trip, so `paddock fence` did not wait for that either.

**Fix.** It goes by the quickest of its last four renewals.

**Test.** `lease`: `TestALinkThatSlowedJustBeforeAFenceHidesNoOrder`. Case: `rejoin-follows-a-fence-on-a-link-that-turns-slow`.

**Cost.** A leader's clock that falls behind by less than a round trip can hide a fence from a rejoin. That now counts from four renewals before the fence, and not from one.
