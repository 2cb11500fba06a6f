# A killed writer held up the locks that were taken after it

## Found by

An independent test of the fixes to the mount.

## How it showed

With the block servers paused, a task was killed in `close`. A lock that its mount took afterwards, on an unrelated file, could not pass to another node.

## Cause

An unlock waits for the writes whose `close` was given up, since they may have been made under the lock. It waited for all of the mount's, however old.

## Fix

Such closes are numbered, and a locker waits only for those that came after it last held nothing (`client/lockers.go`).

## Test

`TestALockIsHandedOnPastWritesThatWereGivenUpBeforeItWasTaken`, and `cases/locks/unlock-passes-a-killed-writer`.

## Cost

None. A lock that was held when the writer was killed still waits, since nothing says whose writes it covers.
