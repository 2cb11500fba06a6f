# A forked worker slept through another node's post

**Found by** an independent test of the mount.

**How it showed.** A program maps a semaphore and forks a worker, which waits on it. Another node posts, and 30 s later the worker still sleeps.

**Cause.** The mount watched only processes that had loaded a page. A child inherits the map, and finds the page in memory.

**Fix.** While it has any mapper, the mount looks once at each process that runs the same program as one, and watches it too if it has a shared map here (`noteForks`). Following parents would miss a daemon, whose parent has ended.

**Test.** The case `forked-worker-wakes-on-a-semaphore`.

**Cost.** While a shared map is in use, a listing of `/proc` and a `readlink` for each process, twice a second.
