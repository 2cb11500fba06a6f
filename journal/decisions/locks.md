# Locks

**Choice:** one stored record for each locked file, in the file's partition, changed like any other key.

Locks kept in a leader's memory would be cheaper, by a log write each. But a new leader would then have to refuse all locks
until every mount had reclaimed its own or been fenced. That is a whole lease when one mount is paused, and a failed server may stall
nobody for more than 2 s. The main job takes no locks, so we paid the log write.

A fence does not go looking for locks. A lock is void once its epoch's fence is recorded, and whoever finds it in the way drops it.
That asks partition 0, and not the fence in the file's own partition, which is installed sooner: the lock may guard files in a
partition that the old holder can still write to.

Waiting is a read that is held open, and taking is a change that never waits. So a signal can end a wait at any moment with nothing
to undo, and a server that dies loses no queue. The cost is that waiters race, and one can be unlucky for long.

## A holder that was fenced

Failing the descriptors that were open is not enough, because the mount carries on under a new epoch. A process that wakes from
a pause still believes in its lock, and opens other files. SQLite, on the first error from its database, would go on to delete the
journal, which by then may be the next holder's. So the mount refuses every change by such a process, and by its children, until
it unlocks or closes the file. Barring the whole mount would have been simpler, but then one stuck daemon would take its node out.

## The kernel's part

- It names a lock's owner by a scrambled address, which the next open file may get while the last one's unlock is still on its
  way. The mount gives owners numbers of its own.
- It never says that a process has closed a read-only file, unless we pay for a `FLUSH` on every such close. The main job closes
  several inputs for each output, so we ask for it only on files that were already locked when they were opened.
