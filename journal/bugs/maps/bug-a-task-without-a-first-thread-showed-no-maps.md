# A task whose first thread had ended showed no maps

**Found by** a tester, a model, on a render node.

**How it showed.** Such a task read 2 MiB with `O_DIRECT` into a shared map while another node wrote to the file. The bytes were lost, and `msync` succeeded. A semaphore in a map never woke it.

**Cause.** The first thread shows no `maps`, `fd`, `exe` or `map_files` once it has ended. So the task was taken to have none. Its mount namespace was missed in the same way.

**Fix.** All of those are read [through a living thread](../../decisions/three-answers-from-proc.md).

**Test.** `TestAProcessIsSeenAfterItsFirstThreadHasEnded`. Cases: `direct-read-into-a-map-survives-the-first-threads-end` and `waiter-whose-first-thread-has-ended-is-woken`.

**Cost.** Older kernels page out nothing of such a process. Its sync then gives `EIO`, as when two processes have the page mapped.
