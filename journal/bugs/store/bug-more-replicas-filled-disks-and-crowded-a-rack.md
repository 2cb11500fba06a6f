# More replicas filled the disks, and could crowd a rack

**Found by** an independent test of the operator's tools, and the rack by reading.

**How it showed.** A fifth metadata server was added to four full ones. As soon as its share had moved, the replicas rose from three to five, every disk was full again, and the trash was emptied to make room. Also, two servers that were added in a founder's rack gave that rack three of five replicas.

**Cause.** [Growth](../blocks/bug-added-servers-brought-no-replicas.md) asked only whether a server was full now, and looked at nothing in the roster that it would make.

**Fix.** Servers report their spare room and the size of each replica. The number rises to the largest for which each server has twice the room that its new replicas take, and no further failure domain becomes vital. `status` already says how many servers may be lost meanwhile.

**Test.** `store`: `TestReplicasGrowOnlyWhereTheyFit` and `TestGrowthGivesNoRackAMajority`; `cases/store/fifth-server-cures-a-full-disk`.

**Cost.** A few bytes for each partition in each report. Until there is room, or another rack, the filesystem does not outlast every minority of its servers.
