# A rebuild stuck to a server that could not be filled

**Found by** us, while we looked for ways in which a sick block server is worse than a dead one.

**How it showed.** In a test, a server answered the leader but could not reach the source of a rebuild. The arenas that had been given to it kept one copy for as long as that lasted, though another server could have had them.

**Cause.** A new copy was given up only if its server was lost, drained or full.

**Fix.** Once an arena's steps have failed for as long as a dead server is waited for, a fill that cannot reach its source or runs out of time is given up, if another server can take the copy. A move prefers servers that the record does not name.
The source may be the one at fault, so an arena leaves only one such copy behind at a time.

**Test.** `arena`: `TestARebuildGoesRoundAServerThatCannotReachItsSource`.

**What is left.** The abandoned copy stays missed until its server can offer it. Until then the arena counts as at risk, and a drain of it does not end.
