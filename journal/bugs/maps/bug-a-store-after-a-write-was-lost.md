# A store that followed a write was lost

## Found by

An independent test of the fixes to the mount.

## How it showed

One process marked a slot with `pwrite`. Another on the same mount saw the mark in its map, stored over it, and called `msync`. The file kept the mark: nearly always under `O_DSYNC`, and otherwise a few times in a hundred.

## Cause

A range that a page [may lack](bug-a-map-undid-a-synced-write.md) is left out of its write-back. The page mostly had the write after all, and so the later store was left out.

## Fix

Both parts are in `client/pages.go`.

- A page that is read gets an image of its bytes. Bytes that differ from the image were stored, and are never left out.
- Far fewer pages are suspected. An `FSYNC` shows that no write is under way, so a page that was read before it has the next write. So has one that was read only once since, unless the write covers it whole.

In a page that is still suspected, a store made before the `write` returns loses those of its bytes that equal what the write replaced, and all of them if the page has no image.

## Test

`TestAStoreOnTopOfASyncedWriteIsKept`, `TestAStoreThatRestoresWhatASyncedWriteReplacedIsKept`, and `cases/maps/store-after-a-synced-write-survives`, also with `PLAIN=1`.

## Cost

Images of up to 1,024 pages (4 MiB) for each file that is open for writing and read through the kernel's pages.

## After a reading

A write-back could be cut at every fourth byte, which would have stalled the file for minutes. A range with eight runs or more is now left out whole
(`TestAPageOfSmallNumbersIsNotCutAtEach`), so a store over such a write, before it returns, could still be lost, until [a later fix](bug-a-store-into-a-synced-page-was-lost.md). One still can in a page that a direct write has
overtaken. This fix has been read by someone else, and not attacked on a real mount.
