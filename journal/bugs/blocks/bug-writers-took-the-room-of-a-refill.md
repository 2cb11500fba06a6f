# Writers took the room of a refill

**Found by** a tester.

**How it showed.** A server with an empty disk filled up with new files before its own copies were back. Those arenas kept one copy for good, although other servers had room. A smaller disk ended the same way with no writer.

**Cause.** Only reservations allowed for what a refill needs. And nothing moved a copy whose merge gave `ENOSPC`.

**Fix.** The leader compares the sizes of the lagging arenas on the server and on their sources, and has the server keep the difference, by the call that keeps room for reservations. So the server itself refuses other writers and moves.
That figure is a moment old, so a writer that finds no other room waits, and gets `ENOSPC` only if the room would be missing even were all that the server has since gained its refill's. A copy whose merge still finds no room is moved to another server.

**Test.** `arena`: `TestARefillKeepsItsRoomFromWriters`, `TestACopyThatASmallerDiskCannotHoldMovesElsewhere`. Case: `refill-ends-beside-writers`.

**Cost.** During a refill the leader lists the copies of that server and its sources, for a tenth of the time at most.
