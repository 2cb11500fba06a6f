# Who decides a transaction

**Choice:** the leader decides the compares, in memory, before the log. Only the changes are replicated.

## The problem

The [trial](store.md) put compares in the log, and every replica evaluated them. That is the usual way, and it is simple: the
state machine is deterministic and the leader is nobody special. But one thread applied 13,100-14,700 files a second, and it took
twelve more, fetching ahead, to reach 68,000. The leader spent 40% of its CPU reading compares, and so did each follower. Worse,
those reads were the second of each key, because the metadata server had already read it to build the transaction.

## Options

| | Reads of a key, on 3 replicas | The catch |
|---|---|---|
| Compares in the log | 4 | A prefetching pipeline, and versions stored with every key. |
| The leader locks keys as it reads them | 1 | A slow caller, or a recall that takes seconds, holds up everyone. |
| The leader checks reads against its recent writes | 1, or none if lately used | Only the leader can decide, so a new leader makes transactions run again. |

We took the third, which is how FoundationDB's resolver works. A read notes the last committed entry, and a compare asks whether any later
entry wrote that key or range. The window that answers is also a cache, so a publish finds the inode that its create has just written.
Range compares come free, and keys need no versions. Followers read nothing, and apply in large batches.

## What follows from it

- **Counters.** The leader turns an addition into a put, from the newest value in the window, applied or not. So creates in one
  directory never wait for each other. We did not use Pebble's merge operator: a read of a busy directory's time would fold thousands of operands.
- **Reads are not troubled by writes in flight**, since they can be ordered before them. Otherwise `stat` on a busy directory would never succeed.
- **Starvation.** A long listing of a busy directory would lose every time. We considered giving read-only transactions a Pebble snapshot,
  but that helps neither writers nor reads from another server. Tickets and claims cover all three, and being only advice, they need no recovery.
  The price is that such a listing holds up that directory's creates while it runs.
- **A hot key that is read and then written** allows one change for each round of the log. Nothing on the main job does that.

## Across partitions

Two-phase commit with presumed abort, in which home's own changes and the decision are one entry. Sinfonia lets the participants' votes decide, and
saves a round. But a fence is a compare at home, and we wanted one place where a transaction is ordered against it. We also wanted
no record of aborts. An attempt is named by home's term, so a new leader knows that it is aborted just by not finding a decision.

Preparing in a fixed order would rule out deadlock, but home has to come last. So nobody waits while prepared: a refusal aborts the rest, and
then waits. Tickets end the livelock that this would allow.

## Raft, and where we step outside the library

- **Heartbeats.** One report a tick between each two servers stands in for all idle groups. Followers keep their own time, and stand in a fixed order.
- **ReadIndex.** The library sends a heartbeat for each group, and answers each reply with an empty append. Ours is one probe for all groups, to a bare
  majority, handled on the connections' own goroutines.
- **Snapshots.** Instead of stepping one through Raft, we stop the group, swap its state and start it again. The path for a crash in the middle is then the only path.
- **Two databases.** The state has no journal, since the Raft log is one. The log is cut only as far as the state has been flushed.

## Wrong guesses

- *With the reads gone, Raft will be the cost.* In the first profile of the main job, the Raft loop was 4% of a server's CPU, and inserting into the memtable 15%.
  The applier now sorts its batch and keeps each key's last write.
- *A leader can wait until it has caught up before it does anything.* It may need to send a snapshot to get there ([bugs](../bugs/before-f7c9a75.md)).
- *The commit index never needs a sync of its own.* It does after a change of members.
- *CheckQuorum deals with partial cuts.* It keeps each group alive. Transactions also need the leaders to reach each other.
- *Reserving a quarter of a small disk is enough.* On 100 MB, the log's preallocated files took 71 MB and the state 9, and deletes freed nothing because they were never
  flushed. Write buffers now shrink with the disk (the state then got 66 MB), and a full server flushes.
