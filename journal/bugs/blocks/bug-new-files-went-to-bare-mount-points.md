# New files had every copy on disks that were only mount points

**Found by** an independent test of the servers.

**How it showed.** The block servers started before their disks were mounted, and took writes. Once they had their real disks, those confirmed files gave `EIO`.

**Cause.** Placement asked only whether a server was up and had room.

**Fix.** A server on another disk *stands in* until a scan finds none of its arenas unproved, and no arena is lent or moved to stand-ins alone (`arena/standin.go`). That is stored, so it outlasts an election.
The first try still lost the files, because the one server that had held nothing was accepted at once. So none is accepted while any arena is on no disk that is up.
For a day after its refill, a disk is given an older partner if there is one. If every disk is late and none held anything, nothing is lacking, and writes still go to the mount points.

**Test.** `sim`: `TestWritesWaitWhileEveryDiskIsLate`, `TestDisksThatWereRefilledTogetherShareNoNewArena`. Case: `late-block-disks-lose-nothing`.

**Cost.** If every block disk is lost at once, writes wait until `fsck --repair` has recorded the loss, or the damaged files are deleted. Three new last fields in a block server's record, and one in its status.
