# A large overwrite starved beside a writer

## Found by

An independent test of the mount.

## How it showed

One write covered 20,000 extents, while another node synced a counter elsewhere in the file every 20 ms. With no fault, the fsync gave `EIO` when its patience ran out.

## Cause

Such a write first joins the old extents into fewer. Each join required the whole file's version to be unchanged, and took longer than the gap between the other node's writes.

## Fix

A join names the extents that it read, and goes ahead at any version if it covers just those and lies within the file. If they have changed, it tries half as many, so it gets past a busy spot.

## Test

`TestAJoinGoesAheadOnlyOverTheExtentsThatWereRead` in `namespace`, and the case `overwrite-beside-a-writer-ends`.

## Cost

`PublishRequest` has an optional field, which only a join fills. An older server ignores it and compares the version.
