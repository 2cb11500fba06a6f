# A repeated overwrite was never published

## Found by

An independent test of the mount.

## How it showed

A table of 10,000 small extents was rewritten 100 times in a second. The close gave `EIO` when its patience ran out, and the leader went on using a whole core.

## Cause

Each later write of the publication scanned the range again, two rows at a time. The transaction's own deletes hid every row, so the scan went through them all, and through all the changes for each two.

## Fix

A scan asks for as many more rows as have been hidden so far, so its reads double. Changes are merged with the rows in one pass. A scan through hidden rows ends with its caller.

## Test

`TestAScanPassesItsOwnDeletesInFewReads` in `store`, and the case `repeated-overwrite-is-published`.

## Cost

A scan through the transaction's own deletes may compare up to twice as many rows as it needs.
