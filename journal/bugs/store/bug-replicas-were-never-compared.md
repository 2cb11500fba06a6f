# A replica that lacked a file went unnoticed, and then cost the file

## Found by
An independent test that edited the database of a stopped metadata server.

## How it showed
One follower lacked a file's rows. fsck, scrub and status were clean. After a failover the file was gone and a scrub freed its bytes, though two replicas of three were right.

## Cause
Nothing compared the replicas' states, and only a leader's is ever read.

## Fix
Replicas hash their states at a marker in the log, and one that a majority contradicts is copied afresh (`store/host/compare.go`).
A sweep frees no orphan until each partition's leader has been seen to agree with a majority in its term. A pass of fsck or the scrubber does not begin on replicas that are known to differ.

## Test
`check`: `TestAReplicaThatLacksAFileIsReplacedWhetherOrNotItLeads`, `TestNothingIsFreedOrRepairedWhileTwoReplicasDiffer`.

## Cost
Speed: every replica reads its whole state ten seconds into each term, and then for about 1% of the time. An idle partition logs one entry a minute.
After an election, orphans wait for a comparison. Protocol: a new call, `host.AskDigest`. To earlier versions the marker is the deletion of a key that does not
exist. During an upgrade orphans stay until a majority of each partition has the new call.
