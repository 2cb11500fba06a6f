# How a server learns that its disk is old

**Choice:** witnesses hold a rising mark for each metadata server, and a server that is behind its mark gives its replicas new identities.

## The problem

Raft assumes that a replica remembers its votes and what it acknowledged. C is down, A and B commit, A is lost, and B comes back on
last night's copy. B and C are a majority, agree with each other, and erase the commit. Nothing on either disk is wrong in itself.

There are two questions: how B finds out, and what it does then.

## Finding out

| Option | Why not |
|---|---|
| A file beside the data | It is copied or lost along with the data. |
| Ask the other replicas at every start, and wait for all | After a power cut with one server gone for good, nothing starts. |
| Ask a majority of the replicas | C knows nothing of what B did while C was down. |
| Record each acknowledgement with a witness | It would close the window entirely, but puts a second round of syncs in every commit. |
| Record a counter at each start, and each second | Taken. The window is stated in [the store's page](../../docs/store.md#no-amnesia). |

The witnesses must include someone other than A and C, so the block servers take part. Our first plan was a majority of all the other servers.
With three of each, a metadata server could then not restart while the block servers were down, and with a hundred block servers every mark would cost a
hundred syncs. So the block servers share one seat. Any two quorums still meet, and a test tries every pair.

The mark is kept in the log's own database, so a copy cannot have a new mark and an old log. It is at least the time of day, so two copies of one
disk that are each started once do not get the same mark. Safety does not rest on that clock: the mark rises whatever it says.

Founding needs no flag and no order. A server that no witness has heard of has never voted, because it would have had to record a mark first.

We do not raise the mark at a clean stop. A copy of a stopped server's disk is caught by the mark of the next start, and that is the only way that
the original can have moved on.

## What it does then

| Option | Why not |
|---|---|
| Keep its identity, and abstain until it has caught up | It must know the highest term that it may have voted in, and leaders must unlearn what it acknowledged. Published protocols have got this wrong. |
| Take a new identity | Taken. To Raft the old replica is dead, which needs no new proof. |

A replica's ID is chosen at random by the server that makes it. A server that should hold a partition and has no replica makes an empty one, and says so in
its reports. The leader adds it as a learner, fills it, removes the old one and promotes the new. We first promoted before removing, as when a replica moves, and [that was wrong](../bugs/before-f7c9a75.md#two-changes-of-members-that-one-lost-server-could-make-final).

The cost is a whole snapshot, even if the disk was only a minute old. We accept that for something so rare.

The old data is not deleted until its replacement has arrived. If all three servers were restored from backups, all three would find themselves behind, and
wiping at once would destroy the only copies. As it is, they wait, and `paddock meta salvage` can start from any of them.

## The last second

What follows only narrowed the window. It has since been [closed](../bugs/store/bug-a-disks-last-second-was-lost.md).

We had written that a copy from a server's last second loses entries only if the other replica that has them is lost too. A review's random schedules showed that it need only be slow: the copy and the third replica elect
one of themselves before it is heard. It then refused the new leader's log, which was sent again at once, for ever. Three things changed, each with a test that failed before.

- **A mark follows the first write at once.** It used to wait for the next tick, so a copy of a long idle disk passed for up to a second after a change. There are no more marks than before.
- **A server that has just started looks at every running voter's log before it elects anyone.** Reports now say where each log ends. It waits 1 s for a voter that is silent, and 10 s for one that is ahead or still starting.
  It never grants more than Raft would, so it cannot harm Raft's safety. The cost falls on servers that restart without one of their number: their first write took [1.2 s and not 0.6](../reviews.md#the-last-second) at the median, on virtual time.
- **A replica that a leader contradicts gives itself up,** alone and not with its server's others. That saves no entry, but there is then one history, and an error in the log.

Our first version waited for any voter that was silent, however lately it had spoken. Losing a leader in a cluster's first second then took over a second, and a test failed.
A server now waits only for those that it has never heard, and not at all once a leader has checked its log.

The window is narrower and not closed. Closing it takes a witness for each commit that only a bare majority holds. That is a second round of syncs just when a server is down,
and metadata could not then be changed without the block servers. We have not built it.

## Wrong guesses

- *The witnesses can be fixed at founding.* Once most founders had been drained, nobody could have started. The seats now follow the roster, which a waiting server learns from its peers.
- *Each witness need hear only its own caller's mark.* A witness whose disk is replaced would then never relearn the mark of a server that is stopped, which is just the one that
  matters. Every call carries every mark.
