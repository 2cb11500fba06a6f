# A lost lock did not bar a task whose first thread had ended

**Found by** a tester, a model, on a render node.

**How it showed.** A task had called `pthread_exit` in `main`. It lost its lock, another node took that and saved, and the first task replaced that save. A total that should have been 11 was 1.

**Cause.** `/proc/PID/fd` is empty once the first thread has ended, and an empty list was taken for "has closed the file". A restarted mount forgot the taker, and an heir counted as blameless.

**Fix.** Descriptors are read [through a living thread](../../decisions/three-answers-from-proc.md). A process whose threads end faster than they can be asked is barred for that call.
A restarted mount also keeps barring the taker of a `flock` whose open file only a map keeps. That was a lead of the same tester's.

**Test.** `TestAProcessIsSeenAfterItsFirstThreadHasEnded` and `TestAProcessWhoseThreadsKeepEndingIsNeverSaidToLackAFile`. Case: `lost-lock-bars-a-task-whose-first-thread-has-ended`.
