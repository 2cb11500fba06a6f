# A program that mapped a file early was never woken

**Found by** an independent test of semaphores in shared maps.

**How it showed.** A program mapped a file that nobody had touched, another loaded its page, and the first slept through a post from another node.

**Cause.** The mount looked for sleepers among those who loaded a page, or opened a file that was known to be mapped. This one had done neither.

**Fix.** Each open file remembers who opened it, and that process is watched once the file turns out to be mapped.

**Test.** `early-mapper-is-woken-by-another-node`, with `KEEPS=1`.

**Cost.** A pass over the mount's open files twice a second, in memory.
