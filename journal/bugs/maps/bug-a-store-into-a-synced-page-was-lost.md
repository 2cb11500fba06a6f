# A store into a page of a synced write was lost

## Found by

An independent test of the fixes to the mount.

## How it showed

One process wrote a record of a page with `O_DSYNC`. Another saw it in its map, stored one byte, and called `msync`. 44 of 50 such stores were lost.

## Cause

The write-back of a page that [may lack a write](bug-a-store-after-a-write-was-lost.md) was cut wherever it equalled the old page. Beyond eight cuts the whole range was left out, and any real record has eight bytes in common with the last.

## Fix

The written bytes are kept beside the page's image, and put into the write-back wherever nothing was stored. Nothing is cut (`client/pages.go`).

## Test

`TestAPageOfSmallNumbersIsNotCutAtEach`, and `cases/maps/store-into-a-synced-page-survives`.

## Cost

Up to 4 MiB more for each file that is mapped and written, and one more copy of each write-back.
