# Changes waited for servers that had never held anything

**Found by** a review of [the witnesses' seats](bug-changes-waited-for-the-wrong-witnesses.md).

**How it showed.** Of five metadata servers with one partition of three replicas, the two that held nothing died together with a third. The partition kept its majority, and committed nothing.

**Cause.** Only servers that were lost or draining were excused as witnesses, and none can be marked lost while nothing commits.

**Fix.** A server on which no replica is placed is excused too. Where replicas are spread evenly, the loss of most of the rest takes some partition's majority anyway.

**Still open.** Only the first six other servers have seats. With more than seven, a rack that has four of those six stops changes, though every partition has a majority.
Seats that follow the placement or the domains would need a note on the disk that names them, where today's names only who is excused.

**Test.** `store`: `TestServersThatWereNeverGivenAReplicaAreNotWaitedFor`. The case `rack-of-four-stops-nothing` still fails.

**Cost.** In such a cluster a start also needs a majority of the seats without those servers.
