# A failed draft kept its reservation

**Found by** the simulation, in one of 3,000 new seeds.

**How it showed.** After full disks and restarts, the block servers never caught up: "its writer may yet publish more".

**Cause.** A draft failed while it was being cut before a call. It gives back no room at such a time, and nothing did so afterwards, so the mount could seal no arena again. Cuts before a refused long write had just made that likely.

**Fix.** Whatever holds off the return of room tries it again when it ends.

**Test.** Seed 183275278624527 failed 15 runs of 90, and then none of 90. CI does not run it.

**Cost.** None.
