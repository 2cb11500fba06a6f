# A lock beside a close gave EBADF

## Found by

An independent test of the mount.

## How it showed

One thread called `F_SETLKW` after a write, while another opened and closed the same file. Over half the calls gave `EBADF`.

## Cause

The close retired the process's locker while the lock was waiting for the write to be published.

## Fix

The lock starts again with a new locker, and so comes after the close (`client/locks.go`).

## Test

`TestALockThatACloseOvertakesIsTaken`, and `cases/locks/lock-beside-a-close-is-no-ebadf`.

## Cost

None.
