# A retrying task kept a mount from rejoining

## Found by

An independent test of the fixes to the mount.

## How it showed

With `until touch f; do sleep 0.01; done` running on a held mount, `paddock rejoin` failed after a minute.

## Cause

A rejoin waits while one new caller after another is refused, since those may be old calls in a queue for their directory.
Each try of the task was a new process, or an unseen one, and 4,096 of them took over a minute.

## Fix

A queue hands over at once, and a task that retries sleeps. Refusals stop counting once they have left 1,024 idle rounds between them,
beyond two each (`fusedev/drain.go`). A mount that other programs keep busy is never idle, so there the task may still have to be stopped first.

## Test

`TestATaskThatSleepsBetweenItsTriesIsNotTakenForAQueue`, `TestADrainOutlastsAQueueWhoseCallersWaitForAProcessor`, and `cases/fences/rejoin-outlasts-a-retrying-task`.

## Cost

One more assumption: the callers in a long queue wait less than about 4 ms each, on average, for a processor.
