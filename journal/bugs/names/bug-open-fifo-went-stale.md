# An open FIFO went stale once its name was removed

## Found by

An independent test of the mount.

## How it showed

Two seconds after `mkfifo f; exec 3<>f; rm f`, `fstat` of the descriptor gave `ESTALE`, so `cat >&3` failed.

## Cause

The kernel opens FIFOs and devices without telling the mount, so they are not reported as open, and the servers free them.

## Fix

The mount keeps the last attributes of each FIFO, socket and device until the kernel forgets it, and answers with those, and no links, once it has been freed.
Directories, and regular files that only an `O_PATH` descriptor or a bind mount holds, came [later](bug-a-bound-file-was-freed.md).

## Test

`TestAnOpenFIFOOutlastsItsName` in `internal/mount`.

## Cost

One record in memory for each such file that the kernel holds.
