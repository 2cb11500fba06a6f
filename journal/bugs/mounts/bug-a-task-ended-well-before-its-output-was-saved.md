# A task ended with status 0 before its output was published

## Found by

An independent test of the mount.

## How it showed

A threaded task exited with status 0 and left its output for the kernel to close, while the block servers were slow. `wait` returned, and another node saw the file empty.

## Cause

A process that exits ends its other threads with a SIGKILL each. If one of those made the last `close`, the mount took the signal for an order to stop waiting.

## Fix

A `write` or `close` pays no heed to a SIGKILL that is pending for its thread alone. A signal that kills the process stays pending for the process too, and still ends the call.

## Test

`TestAProcessThatExitsUnaskedDoesNotEndBeforeItsCloseHas`, in `internal/mount`. The case `clean-exit-publishes`.

## Cost

During an outage, such a process takes up to the mount's patience to end, as one with a single thread always did. So does one that crashes in another thread.
