# A stopped mount left attributes in the kernel

## Found by

An independent test of the mount.

## How it showed

For 1.7 s after a mount was stopped, a file that was open on it showed a size that another node had replaced.

## Cause

The mount gave back its grants at once, while the kernel went on answering from attributes that it had been lent.

## Fix

A mount that is stopping lends nothing more, and if it is still in use it serves until the last loan has lapsed.

## Test

`TestAStoppedMountLeavesTheKernelNoAttributes`. The case `stopped-mount-answers-nothing-stale`.

## Cost

A mount that is in use takes 2.5 s to stop, where it took 1 s.
