# A lost lock barred the first process that had asked for it, and not its holder

## Found by

An independent test of the mount.

## How it showed

A daemon's parent tried a lock, forked and exited. The daemon took the lock, was fenced, and after a rejoin overwrote the guarded file while another node held the lock.

## Cause

A descriptor's locker kept the pid of its first call for good.

## Fix

Whoever asks for a lock becomes its taker, unless it has one that is alive (`askedBy` in `client/lostlocks.go`).

## Test

`TestALockIsNotedForWhoeverTookItLast`, and `cases/locks/lost-lock-bars-a-later-taker`.

## Cost

None.
