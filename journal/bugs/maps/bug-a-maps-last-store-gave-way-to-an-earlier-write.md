# A map's last store gave way to an earlier write

**Found by** an independent test of the mount, aimed at [the fix for a killed task's stores](bug-a-killed-tasks-stores-landed-on-its-reruns-output.md), which caused it.

**How it showed.** With no fault, a task mapped a file and closed it. Another node wrote a slot and closed. The task then stored to that slot, and unmapped.
While other nodes wrote a far byte, 95 of 100 slots ended with the earlier write, and nobody got an error.

**Cause.** Stores that outlived their map gave way if the file's version had moved since the release, and the bytes beneath them were not those that the map had shown.
The far writer did the first. The second is also true of a write from before the store, since a map's pages lag.
There were two more ways to take an earlier change for a later one. A release that could not learn the version used the last that it had heard.
And a new map's stores could join a piece that was marked as left over already.

**Fix.** `client/leftovers.go` compares no bytes. Stores give way only to a truncation that certainly followed them: the mount asked for the file's attributes
after they had all arrived, it got an answer, and the file has been emptied since or is now shorter. In any doubt they are kept.

**Test.** `internal/client`: `TestStoresThatOutliveTheirMapReplaceEarlierWritesBesideALaterOne` and `…SurviveAnEarlierTruncationThatTheirReleaseCouldNotLearnOf`.
No test forces a new map's stores into a marked piece. Case: `last-store-survives-beside-a-busy-writer`.

**Cost.** Part of the older bug is open again. A killed task's stores can land on any rerun that writes in place (`killed-tasks-stores-spare-its-rerun-in-place`),
and on one that empties the file if the task's node could not reach the metadata servers at the release.
