# A writer went back and forth between servers that it could not reach

**Found by** an independent test of the servers.

**How it showed.** A mount lost its route to one storage host with six disks. Writes gave `EIO` after a minute, with twelve other servers in reach.

**Cause.** A server was avoided for 5 s after it failed, and the later tries of a piece each take that long. So only the last was avoided, and
the leader handed out the arena that had just been given back.

**Fix.** Every server that has failed a piece is avoided until that piece is stored. If two are in one failure domain, the leader avoids the rest of
it too, as long as enough others have room.

**Test.** `sim`: `TestWriterDoesNotGoBackToServersThatItCannotReach`. Case: `writer-leaves-an-unreachable-host`, which alone shows the avoiding of a domain.

**Cost.** None.
