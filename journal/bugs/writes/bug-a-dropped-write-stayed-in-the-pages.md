# A dropped write stayed in the kernel's pages

## Found by

An independent test of the mount.

## How it showed

A reader's map or `sendfile` had seen a write that a fence then dropped. After the rejoin, a `stat` and a lock, it still gave those bytes, which no other node had.

## Cause

Pages were stale only once the file's version moved, and a draft that fails moves none.

## Fix

A draft that drops anything marks the file's pages stale (`client/draft.go`).

## Test

`TestPagesThatShowADroppedWriteAreStale`, and `cases/writes/dropped-writes-leave-no-pages`.

## Cost

None.
