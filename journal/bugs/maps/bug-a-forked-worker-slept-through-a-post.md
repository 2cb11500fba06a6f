# A forked worker slept through another node's post

**Found by** an independent test of the mount.

**How it showed.** A program maps a semaphore and forks a worker, which waits on it. Another node posts, and 30 s later the worker still sleeps.

**Cause.** The mount watched only processes that had loaded a page. A child inherits the map, and finds the page in memory.

**Fix.** While it has any mapper, the mount looks at each process that runs the same program as one, and watches it too if it has a shared map here (`noteSharers`). So it does whoever opens a mapped file. Following parents would miss a daemon, whose parent has ended.
Our first form looked at each process once, and an independent test had one map the file later. Another program is still missed if it opened the file before anybody mapped it, and never loads a page.

**Test.** The cases `forked-worker-wakes-on-a-semaphore` and `late-mapper-is-woken-by-another-node`.

**Cost.** While a shared map is in use, a listing of `/proc` and a `readlink` for each process, and the maps of those that run such a program, twice a second.
