# A fence gave errors to processes that had lost nothing

## Found by

Independent tests of locks and of fences.

## How it showed

- A process that had unlocked every range that it locked was barred (`cases/locks/released-range-lock-bars-nobody`).
- So was a new process that got the id of a taker that had exited (`cases/locks/exited-locker-bars-nobody`).
- A reader of a log got `EIO` if its own node had unpublished appends (`cases/fences/reader-outlasts-a-fence`).

## Cause

The mount forgot a lock only at an unlock of the whole file, and knew its taker by a bare process id. A read waited for appends that had failed and were not yet dropped.

## Fix

The mount tracks each locker's ranges, and its taker's time of birth. A read ignores the appends of a draft that has failed.

## Test

`TestAFenceBarsNobodyWhoHasUnlockedEveryRange`, `TestATakerIsNotMistakenForALaterProcessOfTheSameNumber`, `TestAReadDoesNotWaitForAppendsThatHaveFailed`.

## Cost

None.
