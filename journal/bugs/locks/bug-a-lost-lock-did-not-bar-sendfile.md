# A lost lock did not bar sendfile

## Found by

An independent test of the mount.

## How it showed

A process lost its lock to a fence. A bystander on its node had the file mapped. The old holder's `sendfile` then gave it the next holder's half-done work.

## Cause

The mount refused the old holder's own reads. But the kernel gives anyone the pages that anyone else has loaded, and does not ask.

## Fix

While a live process believes in a lost lock, nobody on that mount may load pages of the file, unless it is known to be as it was under the lock (`MayLoad` in `client/lostlocks.go`).

## Test

`TestNoPageIsLoadedWithTheNextHoldersBytesUntilALostLockIsLetGo`, and `cases/locks/lost-lock-bars-sendfile`.

## Cost

Until the old holder unlocks, closes or ends, [or the mount rejoins](../fences/bug-a-lost-lock-killed-new-tasks.md), a bystander's map of that file gives `SIGBUS`, and its `sendfile` gives `EIO`. Its `read` works, unless that [goes through the pages](../../../docs/posix.md#reading) too.
