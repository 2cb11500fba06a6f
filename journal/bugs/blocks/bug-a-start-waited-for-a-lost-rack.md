# A metadata server that restarted waited for a lost rack

**Found by** an independent test of the fixes, before they were released.

**How it showed.** Racks had 3, 2 and 1 block servers. With the first down, the restart of another metadata server stopped the filesystem.

**Cause.** One domain could have exactly half of [the spread witnesses](bug-changes-waited-for-the-wrong-witnesses.md), and a start needs more than half.

**Fix.** With three or more domains, each has fewer than the others together.

**Test.** `cmd/paddock`: `TestNoDomainThatMayBeLostHasMostOfTheWitnesses`. Case: `server-restarts-without-one-rack`.

**Cost.** None.
