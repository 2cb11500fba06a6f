# Many stats used up the mount's threads

## Found by

An independent test of the mount.

## How it showed

With 1,000 threads calling `fstat` on a file that was being extended, a mount that may have 512 threads crashed.

## Cause

Each such stat had a thread of the mount look at the size that the kernel holds, and nothing bounded those.

## Fix

At most 128 look at a time, and two for any one file. A stat that has waited its turn often finds the work done.

## Test

`TestManyStatsOfAFileThatIsBeingResizedTakeFewThreads`. The case `mount-survives-many-stats`.

## Cost

A look that waits for a page holds up the stats of other files in its lane, if their sizes have changed too.
