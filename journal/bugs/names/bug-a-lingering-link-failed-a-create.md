# A link whose removal was slow failed a create

**Found by** repeating the real-time tests, ten at a time on five cores. `TestCreateSucceedsWhereverAFlickeringLinkLeadsAndWhoeverMakesIt` got `ESTALE` in its part `outside`.

**Cause.** A create that finds a link which only the kernel can follow gives `ESTALE`, and the kernel tries once more. On what may be the last try the mount waited 0.1 s for the link to go, which one slow commit outlasts.
The wait was so short because a look-up can be left to the create, which then finds links that are there to stay. The failed run was not traced. The new case gave the same error in 5 opens of 74,464.

**Fix.** A thread that has just been given `ESTALE` has its look-ups made, so a link that its create finds has appeared since. That create waits 2 s. **This narrows the race and does not end it**, since the kernel allows no third try: see [the manual](../../../docs/races.md).

**Cost.** If such a link does stay, the create takes 2 s, and holds its directory's lock on that node meanwhile.

**Test.** The case `create-outlasts-a-lingering-link`. It provokes a race, so it is not in the checks, which have only the test that found this.
