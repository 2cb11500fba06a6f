# A lock that gave EBADF stayed held

## Found by

An independent test of the mount.

## How it showed

One thread waited in `F_SETLKW`, and another closed that descriptor, of which the process kept a duplicate. The call gave `EBADF`, and yet no other node could get the lock.

## Cause

The lock was taken after the close. The kernel notices that, and undoes the lock in its own lists alone.

## Fix

Once it has the lock, the mount looks in `/proc` whether the call's descriptor is still that file's. If not, it drops the process's locks, as the kernel would (`mount/locks.go`).

## Test

`TestALockThatGivesEBADFIsNotHeld`, and `cases/refused-lock-is-not-left-held`.

## Cost

Two readings of `/proc` for each `fcntl` lock. A mount that cannot see the caller still keeps the lock: the close of a duplicate, after which the lock is good, sends it the very same request.
