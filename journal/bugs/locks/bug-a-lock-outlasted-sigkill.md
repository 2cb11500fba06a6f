# A lock outlasted SIGKILL

## Found by

A reading of the mount's locks by an independent tester.

## How it showed

While a block server was silent, a process that locked a changed file could not be killed until a read of that file's pages gave up.

## Cause

Once it has the lock, the mount drops the file's old pages, which waits for those that are being read. That wait heeded no signal, so that no caller would hold the lock and see old bytes.

## Fix

It ends when the caller is killed, who then sees nothing (`mount/locks.go`). A handled signal still waits.

## Test

`TestAKillEndsALocksWaitForPages`.

## Cost

None.
