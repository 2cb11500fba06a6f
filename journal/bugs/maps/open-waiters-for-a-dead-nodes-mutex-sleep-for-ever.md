# Open: waiters for a dead node's mutex sleep for ever

**The fix below, `89bb9021`, was taken out again,** since a tester lost an update with it, in 3 runs of 3. The owner had the mutex and no lock of the file, and its node was paused past its lease and then rejoined. A waiter had meanwhile been given the mutex, and the owner went on to write another file.
The fix asked for a lock on the waiter's node, but only the owner's lock bars the owner. LMDB itself always has one. To put it back, first have a fenced node bar each process whose robust list has a mutex in a map of the old epoch. `fenced-mutex-owner-is-alone` shows the loss.

**Found by** a tester, with LMDB on two nodes.

**How it showed.** A node died in a write transaction, and writers on the other node never woke.

**Causes.** A kernel marks a robust mutex when its owner ends, and a dead node's cannot. And if the dead node had the pages, the map was torn. To wake a sleeper takes the word's page, which was refused, so it never met its `SIGBUS`.

**Fix.** A waiter's mount has the control leader ask every epoch whether a process that maps the file has a thread with the owner's ID. If all deny it or are fenced, the mount marks the word as the kernel would (`mount/page_mutexes.go`, `lease/mutexes.go`).
It knows a robust mutex by the waiter's own robust list, and not by any file's format. A sleeper whose page is refused is sent `SIGBUS`.

| Design that we dropped | Why |
|---|---|
| Ask once, and then swap the word | A living owner can unlock and end while the nodes are asked, and a new thread with its ID can lock. In containers most tasks have the same few IDs. So the word is tagged first, which any unlock undoes, and they are asked again. |
| Swap only if the file's version has not changed | LMDB's readers store to the same page all the time. |
| Ask whose robust list has the mutex | A busy writer is between two transactions at the look, so its word would be tagged, and its unlock would fail. |
| Have each node say at every recall whether it holds a mutex | Each hand-over of a map would search `/proc`. |
| Tear the map at any user's death | The death of an idle reader would kill every user. |

A denial must be heard from each epoch, so a mount or a leader of level 1 only leaves the waiters as they were.

**Tests,** of which only the first case remains. `lease`: `TestAMutexsOwnerIsGoneOnlyOnceItsNodeIsFenced` and its two neighbours. `mount`: `TestAMutexIsPassedOnOnlyIfNobodyHadItWhenItWasTagged`. `proc`: `TestAWaiterForARobustMutexIsWokenByASwapOfItsWord`.
Cases: `lmdb-writer-outlasts-a-dead-writers-node`, `lmdb-mutex-passes-on-only-from-the-dead`, and `lmdb-waiter-hears-of-lost-stores`, which alone tests the `SIGBUS`.

**Cost.** A wait of over 2 s makes each node that has the file open read its processes' maps, at pauses that double up to 30 s. A thread that is born with a late owner's ID, locks during the first search and unlocks during the second, gets `EPERM` from that unlock.

**Siblings that are left.** Waiters still sleep if a living mapper has a thread with the owner's ID, if the mutex inherits priority, or if their node has no lock of the file.
That last is on purpose: nothing would bar a fenced owner that had no lock from changing other files after its node rejoined. A mutex that is not robust stays locked on one machine too.
