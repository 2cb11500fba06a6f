# Deleting half of the files did not cure a full server that had missed it

**Found by** an independent test of [the first fix](bug-deletes-never-reached-a-full-server.md).

**How it showed.** A nearly full metadata server was stopped while half of the files were deleted. After its return it never caught up, and creates gave `ENOSPC`.

**Cause.** A snapshot is staged beside the state that it replaces, and there was no room for both.

**Fix.** A snapshot that does not fit is measured to its end (`store/host/makeway.go`). If it would fit in the old state's place with the whole reserve to spare, the slot is given
to an empty replica, as after a failed comparison, and the old state is deleted. That happens only while every other voter, and two at least, is up and has all that the snapshot holds.
The old replica has less than that, so no confirmed change depends on it.

**Test.** `store`: `TestAServerWithNoRoomForTwoStatesDropsItsOldOneButOnlyBesideAllOtherVoters`. Case: `some-deletes-reach-a-full-server`.

**Cost.** The snapshot is sent twice. Until the second has arrived the server has no copy of that partition, not even a stale one. If one of the two others loses its disk just then, the partition needs a salvage from the third,
where more room would have been enough before. A server that cannot regain its reserve by any one partition, or that is one of only two replicas, still needs more room.

Two more causes were [found later](bug-a-full-metadata-server-stayed-full.md).
