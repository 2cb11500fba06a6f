# A process that had lost its lock went on changing what it guarded

## Found by

Independent tests of locks.

## How it showed

- `flock LOCK job` outlived a restart of its mount, went on through the new one, and overwrote the next holder's update (`cases/locks/lost-lock-bars-writes-after-restart`).
- On a mount in its own PID namespace the same happened after a fence (`cases/lost-lock-bars-writes-own-pid-ns`).

## Cause

Who had lost a lock was known only in the mount's memory, and only by a process id, which is 0 for every caller that the mount cannot see.

## Fix

The mount notes each holder in an empty file under `/run` (`mount/takers.go`). The next mount at that place bars those that still have
the file open on the old one. Callers that cannot be seen count as one process, so a lock that one of them has lost bars them all.

## Test

`TestAProcessThatLostItsLockWithTheLastMountChangesNothingThroughTheNext`, `TestALostLockBarsItsHolderOnAMountThatCannotSeeIt`.

## Cost

Taking a lock makes a file in `/run`, whose name has a version. A mount in its own PID namespace refuses all changes until the old holders have closed their files.
A mount of the older version leaves no notes, so the upgrade itself bars nobody.
