# A rebuild that did not fit kept its server full for good

**Found by** an independent test of the servers.

**How it showed.** A block server was lost, and its copies did not fit on the one that was left. With the files deleted down to 10 MiB, that still held 100 MiB of 100, and writes gave `ENOSPC`.

**Cause.** The half-filled copy was taken off the list, so no discard reached it. It could be dropped only once every listed server was up, and the lost one stayed listed for want of room.

**Fix.** Discards also go to the copies that an arena has missed. Dropping the copy sooner was weighed, but it is the second copy of what it has.

**Test.** Case: `failed-rebuild-gives-its-room-back`.

**Cost.** Discards are tried on a lost server until its arenas are proved, and not only until they are rebuilt.
