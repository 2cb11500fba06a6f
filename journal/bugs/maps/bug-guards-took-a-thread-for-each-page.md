# Guards took a thread for each locked page

**Found by** a run of a hundred starved mounts, and a review, by a model.

**How it showed.** The guards used up the machine's process IDs, which crashed servers. The review added that thousands of threads at nice -20 starve the mount, which was then killed for its silence.

**Cause.** A guard knew nothing of which pages were locked, and found each by leaving a notice asleep on it. Those beyond its bound of 8,192 each polled for a place.

**Fix.** The mount shows the guard the loads that it has in hand, and the guard reads the rest from the kernel's queue once 32 notices sleep. Notices go around those. They wait in three queues, with 128 threads each at most, of which four are not asleep. The last page of a write through the page cache takes one more, up to 4,096.

**Tests.** `guard`: `TestPagesBeyondLoadsAreDroppedByFewThreads`. The case `busy-maps-outlast-long-pauses` counts the threads. The run of a hundred mounts was not repeated.
