# A mount that was stopped unmounted its successor

## Found by

An independent test of leases.

## How it showed

After `umount -l` and a new mount at the same place, SIGTERM to the old process tore off the new mount. Later writes succeeded
on the local disk (`cases/fences/stopped-mount-spares-its-successor`).

## Cause

The process unmounted whatever Paddock mount was at its path.

## Fix

It notes its device number at the start, and unmounts only if the path still leads there. Otherwise it closes its own connection.

## Test

`TestStoppingAMountThatWasUnmountedLazilySparesTheOneInItsPlace`.

## Cost

None.
