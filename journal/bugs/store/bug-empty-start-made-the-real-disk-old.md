# A start on an empty directory made the real disk old

## Found by

An independent test of the operator's tools.

## How it showed

Two of three metadata servers ran for five seconds on empty mount points. With their disks back, whole and current, no partition ever had a leader again.

## Cause

The empty start recorded a new mark with the witnesses at once. The real disk's mark was then lower, so it retired its replicas.

## Fix

An empty or old disk stands by. It records no mark, and keeps its replicas from the leaders, until every partition has a leader, or a salvage is about to use it.
Waiting for just one leader would not do: with more servers than replicas, some partitions have leaders while others need the real disk.

## Test

`TestAStartOnTheWrongDiskDoesNotMakeTheRightOneOld` in `store`, and the case `metadata-disks-mounted-late`.

## Cost

While any partition has no leader, a server with a new disk is not refilled for the others either.
