# Elections prolonged a dead mount's watch without end

**Found by** CI, in `TestRenameAcrossPartitionsIsAtomicWhenALeaderDiesAtAnyStep/participant`. It failed with "it never ends" in 2 of 96 runs, and in 1 of 11 when we repeated it.

**How it showed.** A mount made a directory, looked it up, and was killed. The leader of the directory's partition then lost power every 1.1 s. No rename into the directory ever got through the gate.

**Cause.** The dead mount had the directory as a holding. Each new leader waited a whole window of 4 s for its watch, and none lasted that long. That was so for any key of a dead mount.
It began to show when a look-up of a new directory came to ask for its holding.

**Fix.** While a change waits for a watch that the leader has not heard from, the leader stores the length of that silence in the watch's mark, and the next leader waits only for the rest.
A leader removes the silence before it extends the window (`meta/grant/silence.go`). That is a new stored form, so it needs level 2. At level 1 each election still begins the wait again.

**Tests.** `TestLeadersThatEachLastLessThanAWindowOutwaitADeadHolderTogether` shows the fix. `TestAHolderThatIsHeardAgainIsOwedAWholeWindow` and `TestASilenceIsStoredOnlyAtLevel2AndNeverAfterAPoll` show that it shortens no window, and each fails with its safeguard patched out.
