# A futex in a map was never woken

**Found by** an independent test of LMDB.

**How it showed.** A writer that met another node's write transaction slept for ever.

**Cause.** LMDB's lock is a mutex in a shared map. Its waiter sleeps on a futex, which only its own kernel wakes.

**Fix.** Twice a second the mount looks for such sleepers among the processes that have mapped a file which some node stores to. If the file may have changed, a short-lived process maps it and wakes them (`mount/futexes.go`).

**Test.** `lmdb-writers-on-two-nodes-take-turns`.

**Cost.** A look in `/proc` at each thread of those processes. Each waking takes the file's delegation for a moment.
