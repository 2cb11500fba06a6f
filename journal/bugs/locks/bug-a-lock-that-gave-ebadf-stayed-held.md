# A lock that gave EBADF stayed held

## Found by

An independent test of the mount.

## How it showed

One thread waited in `F_SETLKW`, and another closed that descriptor, of which the process kept a duplicate. The call gave `EBADF`, and yet no other node could get the lock.

## Cause

The lock was taken after the close. The kernel notices that, and undoes the lock in its own lists alone.

## Fix

Once it has the lock, the mount looks in `/proc` whether the call's descriptor is still that file's. If not, it drops the process's locks, as the kernel would (`mount/locks.go`).
A mount in its own PID namespace cannot look. It does the same if the process has closed any descriptor of that open file during the call.

## Test

`TestALockThatGivesEBADFIsNotHeld` and `TestALockThatGivesEBADFIsNotHeldOnAMountThatCannotSeeItsCaller`. `cases/locks/refused-lock-is-not-left-held`, and its `-own-pid-ns`.

## Cost

Two readings of `/proc` for each `fcntl` lock. In its own PID namespace, the mount also refuses a lock if it was a duplicate that was closed, since that sends it the very same request.
Such a program could not have relied on its lock, which the same close would have dropped a moment later. And it misses a close that reaches it before the call does.
