# A signal failed the sync of a large map

**Found by** an independent test of [the fix for a store beside a fault](bug-a-store-beside-a-fault-was-missed.md), which caused it.

**How it showed.** A program had read 250 MiB through a shared map, and handled `SIGTERM`. On a healthy cluster, over half of its `close` and `fsync` calls gave `EIO` while it got that signal. Each program that it started was also held up for as long as such a `close` takes.

**Cause.** Those calls compare every loaded page with its image. That used up the quarter of a second in which a request heeds no signal. And a child closes its parent's files as it starts.

**Fix.** The first comparison waits for no server, so it is no longer ended by a signal, or counted against that time (`signalWatch.uncounted`). What follows it is as before.
A close compares pages only if it is a `close` call, or its caller cannot be seen. An `exec` or an exit has unmapped the file by then, which writes it back.

**What is left.** A `close` or a sync still takes over a millisecond for each megabyte that is loaded. A `dup2` or a `close_range` can miss a store beside a fault, which the next write-back has.

**Test.** `TestALookAtPagesLeavesARequestItsTimeWithoutSignals` has the counting of time, and `cases/maps/sync-of-a-large-map-outlasts-a-signal` the calls.

**Cost.** Even `SIGKILL` waits for that comparison. A close of a file that may have been stored to reads its caller's system call in `/proc`.
