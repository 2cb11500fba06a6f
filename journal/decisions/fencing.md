# Fences, seals and open files

## The problem

A mount that has gone quiet may be dead, or may wake in a minute and finish a write. Its space and its
locks are wanted now. Other systems have got this wrong in the same few ways: they trusted a timer, they
checked the token in one place and wrote in another, or they kept the progress of a recovery in memory.

These choices were made by argument, not by measurement. The judges in `judges.md` test them.

## Where the epoch is checked

The first plan had every partition of a transaction check the epoch, and had a fence wait until the
epoch's prepared transactions were settled. But a transaction is decided by one entry in the log of its
home partition. If that entry compares the epoch's Standing, the transaction is ordered against the fence
there: decided before it, or refused. The other partitions hold their keys until they hear the decision,
so nobody can see the difference. Installing a fence is therefore one blind put in each partition, and
the store knows nothing of epochs.

A Standing says who is *out*. A list of who is *in* would never grow, but joining would then need a
majority in every partition, and one dead partition would keep new mounts out of all the others. The
price is one small key in each partition for each epoch that has ever ended.

## Tokens live in memory

A block server that stores its fences must sync them, and must still distrust them after a restart,
since its disk may be an old copy. So it stores none. It accepts a token only if the control leader gave
it that token since it started, in a message that names this start. A restart ends every tenure on the
server. Writers take new arenas, which they would have had to do anyway.

## Expiry counts ticks

A leader that compares deadlines with the clock will, on waking from a pause, find that the whole farm
has expired. Ours counts ticks, and a tick counts only if the store answered during it. A mount has no
lease timer at all: nothing would be safer for it, and it would be one more thing for tests to switch off.

At first each new leader counted from zero, so a dead mount could keep its locks for two leases. We weighed three cures. A shorter first lease under each new leader
stores nothing, but shortens every live mount's margin after every outage. Storing each renewal puts the whole farm's heartbeat in the log. We store only silences, in whole
quarters of a lease, so a healthy farm writes nothing. A mount that was renewing when the leader was lost still gets a whole lease, and any other at least a quarter.

## Seals

A seal for each arena in each partition would be millions of keys in every partition. Tokens rise over
all arenas together, so one number in the epoch's Standing does instead: nothing that was written under
this token or a lesser one may be published. A publication reads the Standing anyway. The cost is that
one unpublished piece holds back the seal of that mount's later arenas too.

## Open files: a census, not a count

The plan was for each partition's leader to count opens in memory, and to rebuild the count after an
election. That is a message for each close, state for each open, and a recovery protocol that runs only
when things are already going wrong.

Instead each mount lists its open inodes when it renews its lease, and whoever wants to free unlinked
inodes waits for one fresh list from every epoch. Opens and closes cost the servers nothing, an open can
be answered from the cache, and an election is not a special case.

What it costs: space comes back a few seconds after an unlink rather than at once, and while any mount
is dead or paused none comes back until that mount is fenced.

Two holes were found in the idea before it ran:

- An open can arrive after the unlink, by way of a look-up that came before it. Refusing it would make an
  atomic replacement look like a gap. So unlinked inodes stay open to opens for a second, and are closed
  to them, by a stored watermark, *before* the census begins.
- A file that is being created has no number yet, so its mount cannot list it, though another mount can
  already unlink it. A list that is drawn up during a create does not count as fresh.
