# A close changed the times that fstat had shown

## Found by

An independent test of the mount.

## How it showed

`git diff-index` called 5 of 2,000 files of a fresh clone modified.

## Cause

Git notes a file's times between its last write and its close. The publication then stamped later ones.

## Fix

A `stat` by the thread that last wrote the file publishes it first.

## Test

`TestTheKernelKeepsNothingStale`. The case `fresh-checkout-is-clean`.

## Cost

Such a `stat` takes as long as an `fsync`, and waits if the servers are away.
