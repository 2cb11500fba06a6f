# Pages outlasted a direct write, before Linux 6.6

## Found by

A run of the cases under Linux 6.1.

## How it showed

A map did not show a `write` that had returned on the same mount, in 19 tries of 20.

## Cause

The mount counted on the kernel to drop the pages that a direct write covers. Older kernels leave them, and an append still raises the size over the last one's padding.

## Fix

There the mount drops them before it answers the write (`leftByWrite` in `mount/pages.go`), and waits for that as [for a write through the pages](bug-a-map-undid-a-plain-write-on-older-kernels.md).

## Test

`TestTheMountDropsThePagesThatAnOlderKernelLeavesAtAWrite` for the choice of pages, and `cases/maps/map-shows-a-local-write` under Linux 6.1.

## Cost

Only before Linux 6.6, and only beside a reader on the same mount: such a write drops all of the file's pages, which takes a visitor.
