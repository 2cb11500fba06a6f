# An exit counted as having heard of a loss

## Found by

An independent test of the mount.

## How it showed

A task exited with status 0 and left its output for the kernel to close, just after a fence. The output was dropped, and `sync FILE` then succeeded.

## Cause

A loss is kept for the next `fsync` only if nobody has been told. Any failed `FLUSH` counted as telling, but an exit, an exec and `dup2` discard its error.

## Fix

It counts only if `/proc` shows its caller in `close` (`mount/files.go`).

## Test

`TestASyncTellsOfALossThatNoCloseHasReported`, and `cases/writes/sync-tells-of-an-exited-writers-loss`.

## Cost

Where the mount cannot see its callers, a loss that a `close` has reported also fails one later `fsync`.
