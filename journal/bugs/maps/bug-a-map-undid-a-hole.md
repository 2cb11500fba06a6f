# A memory map undid a hole

## Found by

An independent test of the mount.

## How it showed

One process stored to a page. Another on the same mount punched or zeroed other bytes of it, and synced. 92 times in 100 every node then read the old bytes again.

## Cause

The kernel clears its pages only after `FALLOCATE` has been answered. A write-back in between carried the old bytes, and was published after the hole.

## Fix

While a hole is being made, write-backs leave its range out, and the file's pages are dropped before the answer (`Clearing` in `client/pages.go`).

## Test

`TestAMapDoesNotUndoAHole`, and `cases/maps/hole-beside-a-mapping-stays`.

## Cost

A punch drops all the pages of a file that has any on that node.
