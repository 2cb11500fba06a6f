# A setxattr after a splice waited for itself

## Found by

An independent test of the fixes to the mount.

## How it showed

A thread's `setxattr` after its `splice` or `io_submit` took the whole patience.

## Cause

The kernel asks for attributes under the file's lock, and the writer's own question publishes the file. That waited for [the probe](bug-the-end-of-a-call-was-guessed.md), which waited for the lock.

## Fix

A thread that asks for attributes is between its writes, so no probe is needed (`mount/attributes.go`).

## Test

`TestCallsThatAreNotCounted`, and `cases/writes/xattr-after-a-splice-ends`.

## Cost

None.
