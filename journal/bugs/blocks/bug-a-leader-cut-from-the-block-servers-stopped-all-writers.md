# A leader that was cut from the block servers stopped all writers

## Found by

An independent test of the block servers.

## How it showed

The leader of partition 0 lost its route to the block servers, which everything else could reach. No mount got a new arena, and writes failed with `EIO`.

## Cause

Only the leader probes block servers, and it took its own bad route for their death. A metadata server's health was judged only among metadata servers.

## Fix

A leader that reaches too few failure domains for a write asks the other metadata servers how many they reach (`arena/reach.go`). If one reaches enough three times in a row, while it still does not,
it counts as unwell for a minute and hands over its leads.

## Test

`TestALeaderThatAloneCannotReachTheBlockServersGivesWay` and `TestBlockServersThatNobodyCanReachMoveNoLead` in `sim`, and the case `leader-cut-from-block-servers-gives-way`.

## Cost

One new call between servers. While the route stays bad the server is tried again every few minutes, and each time no arena is lent for about 10 s.
A leader that is cut from only some block servers still takes them for lost.

**Since then** [connections go round a bad route](bug-nothing-went-round-one-bad-route.md), and this is what is left when they cannot.
