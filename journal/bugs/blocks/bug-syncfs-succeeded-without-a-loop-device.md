# syncfs succeeded without a loop device

## Found by

Reading the documents' own list of limits.

## How it showed

On a mount that [cannot hear of `syncfs`](../writes/bug-syncfs-succeeded-for-unpublished-writes.md), a task wrote, called `syncfs`, and lost the bytes when the mount was killed.

## Cause

The kernel answers by itself, and the mount held writes for 2 s.

## Fix

Such a mount publishes each `write` before it returns (`standsInForSyncfs` in `mount/synced.go`).

## What is left

Stores to a map, and calls whose end cannot be seen: copies, asynchronous writes, and those of 256 bytes or more by a caller that `/proc` does not show.
To sync those would publish them in parts, since [nothing marks their last](../writes/bug-an-untraced-sendfile-went-in-steps.md).

## Test

`TestAMountThatCannotHearOfSyncfsLeavesItNothingToDo`, and `cases/blocks/synced-filesystem-survives-without-a-loop-device`. Its `-own-pid-ns` twin is expected to fail.

## Cost

**Large, on every mount that root does not make, that has no loop device, or that runs before Linux 6.18.** On a busy machine one process wrote 4 KiB at a time at 1.6 MB/s where it
wrote 32, and 1 MiB at a time at 121 MB/s where it wrote 430. A `write` there also waits out an outage. Other mounts are as they were.
