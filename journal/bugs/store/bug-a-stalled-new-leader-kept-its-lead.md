# A stalled new leader kept its lead

## Found by

An independent test of the store.

## How it showed

A server's disk hung just after it had won an election. Its partition stood still for as long as the disk hung, with two healthy servers beside it.

## Cause

Only a leader whose term had begun would hand over, and a term begins once its first entry is applied. Meanwhile the leader's reports kept the others from standing.

## Fix

An unwell leader hands over before its term has begun too. It waits 4 s longer for that, so that servers which are all slow do not pass the lead round.

## Test

`TestALeaderWhoseDiskStallsBeforeItsTermBeginsHandsOver` in `store`, and the case `stalled-new-leader-gives-way`.

## Cost

Such a partition still stands for about 6 s. No format or protocol changed.
