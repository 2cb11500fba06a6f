# Replicas were placed with no regard to room

**Found by** two testers, both models, at `b081fdbd`.

**How it showed.** One of four servers died, with disks two thirds full, and after `--rebuild-after` creates gave `ENOSPC`. With fixed sets, a lost server was not replaced though a spare had room, and a drain filled a server of another set.

**Cause.** The roster chose servers by their number of replicas and their domain. Only two callers then asked whether the choice fitted, and neither could make another.

**Fix.** Every move in package `roster` picks among `takers`, the servers that can spare twice the replica's size beside what they are already owed. A change that leaves a replica on a leaving server fails, so a drain is refused, and a rebuild waits and is named by `status`.

**Siblings.** The share of a new server, the share of one that returns, and moves between failure domains had the same fault. A new server sends no reports yet, so `add` asks it for its room. One that does not answer within a second is given its share unchecked.

**What we got wrong.** At first a server that was added for a waiting rebuild took its share from the live servers. It could then not take the dead one's replica of the same partition, and the rebuild waited on. Replicas that must move are now placed first.

A tester then showed a regression. On disks that were 78% full, the live servers could not take back what they had given to a fourth, so a dead third was never replaced. A replica that must move, and fits twice nowhere, now goes where it fits once without making the disk nearly full.

**Tests.** `TestAServerTakesAReplicaThatFitsOnlyOnceIfNoOtherCan`, `added-server-replaces-a-dead-one-of-three`, `TestNoServerIsGivenAReplicaThatItLacksRoomFor`, `TestASpareWithRoomIsPreferredToAnotherRack`, `lost-server-fills-no-other-disks` and `spare-with-room-takes-a-lost-servers-place`.

That question also opens the connection early. `TestALearnerThatLeavesAndRejoinsDuringItsSnapshotCatchesUp` then found the cluster healthy before the leader had heard the new server, so it now waits for that.
