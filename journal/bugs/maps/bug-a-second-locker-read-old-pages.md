# A second locker read old pages

## Found by

An independent test of the mount.

## How it showed

Two processes took locks through one open file, just after another node had published. One missed the last holder's record, or undid its increment: 13 of 2,400.

## Cause

The open file noted the new version before its pages had been dropped, so the second locker did not wait.

## Fix

A lock waits, as an open does, until the stale pages are known to be gone and the kernel has the size.

## Test

`TestTheKernelKeepsNothingStale`. The cases `locked-mapping-loses-no-update` and `every-locker-sees-the-last-write`.

## Cost

None.
