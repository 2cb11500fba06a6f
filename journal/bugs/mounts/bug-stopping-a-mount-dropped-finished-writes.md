# Stopping a mount dropped writes that had finished

## Found by

An independent test of the mount.

## How it showed

A mount got SIGTERM while a task streamed a file in writes of 16 MiB. None of the 64 MiB that had been written was published, and the mount exited with status 0.

## Cause

The unmount cuts short the `write` that is under way, and half a call must not be published. The draft did not know where that call
began, so it was dropped whole. A call that had finished looked the same once the kernel was cut off, if nobody had yet noticed its end.

## Fix

`client/cutshort.go`. The draft counts the open call's bytes, and drops only those. If they begin within a piece, the rest of that piece is stored again.
Once the kernel is cut off, no part may end the open call: the call has failed by then, so its own next part looks like a new call's.
Just before it unmounts, the mount notes which calls have returned. It then publishes all files side by side, and exits with
status 1 if anything but a fence kept it from that.

## Test

`TestACloseOfTheClientDropsOnlyTheCallThatWasCutShort`, and `internal/client/close_test.go`. The case `sigterm-publishes-finished-writes`.

## Cost

None.
