# One rack had most of the metadata servers' seats

**Found by** an independent test of the operator's tools.

**How it showed.** Twelve metadata servers were listed rack by rack. When the first rack died, every partition kept its majority, and nothing was committed (`cases/blocks/rack-of-four-stops-nothing`).

**Cause.** The six seats went to the first six in the roster.

**Fix.** The second seating, which [leaves out spares](bug-changes-waited-for-the-wrong-witnesses.md), now takes servers from each failure domain in turn. It changes by the same three steps.

**Test.** `store`: `TestARackWithMostOfTheFirstSeatsIsNotWaitedFor`.

**Cost.** With over seven metadata servers, up to twelve sync a mark and not six. A server that is restarted during such an outage still waits for the first seats, or for a vouch.
