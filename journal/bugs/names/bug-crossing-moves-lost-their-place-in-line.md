# Crossing moves lost their place in line

**Found by** a new seed of the simulation, 517647331289716, which failed about one run in four. A model traced it, and wrote the fix.

**Cause.** Three crossing moves in line took longer than a call's deadline. Each late one was sent again and began afresh: it heard the writers again, lost an attempt, and took a ticket behind later calls. A mount with 1.5 s of patience got `EIO`.

**Fix.** A late call keeps its place in line, and what it has heard of writers, for 5 s. A ticket dates from its transaction's start, and a transaction whose deadline has passed prepares nothing.
We read the change for one danger: a writer that was heard may die before the next attempt. It was heard during the same call, so the rename may be ordered before that death, as it may after one slow attempt.

**Test.** `make sim/crossing` runs that seed twenty times.
