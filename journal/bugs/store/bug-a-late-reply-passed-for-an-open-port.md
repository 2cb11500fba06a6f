# A late reply kept a server with a closed port in office

**Found by** the simulation's mix `sickness`, in one schedule of 200 (seed 99).

**How it showed.** The leader of partition 0 had its port closed. It was deposed after 2 s, was elected again, and a save waited for over 6 s.

**Cause.** A peer counted as callable while anything came over the connection to it. The answer to an earlier call still comes from behind a closed port. The peers then used the server's own connection again, and gave it their votes.

**Fix.** Once a ping has gone unanswered, only a pong makes the peer callable. The save then waits 2 s.

**Siblings.** The dropping of a silent connection still counts any frame. That only puts off a new dial, which would fail too.

**Test.** `TestAPeerThatCannotBeCalledDoesNotPassForAnsweringByWhatItSends`.
