# Two pauses of a follower made the next failover take 4 s

**Found by** an independent test of the fix for [elections under load](bug-overload-brought-elections.md).

**How it showed.** A follower of an idle cluster was paused twice. The leader then died, and a `mkdir` took 4.1 s, and not 0.55.

**Cause.** Every late timer counted as a wait for a processor.

**Fix.** It counts only as far as the server's threads ran, or waited to, in that time, which Linux tells.

**Test.** `host`: `TestPausesAskForNoPatienceThoughWaitsAsLongDo`. Case: `paused-follower-delays-no-election`.

**Cost.** For 5 s after a late timer, a server reads a file of `/proc` for each thread ten times a second. Pauses of a busy server still count in part.
