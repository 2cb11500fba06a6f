# A memory map undid a synced write

## Found by

An independent test of the fixes to the mount.

## How it showed

One process stored to a page through a map, one wrote records to it with `O_DSYNC`, and others opened the file. A few records in a thousand got their old bytes back.

## Cause

Such a write goes through the kernel's pages. The kernel copies it in, unlocks the page, and only then sends it. In between, an open dropped the page
and a store read it again, without the record. The mount took the record to be in the page, and so accepted the page's next write-back whole.

## Fix

If a page has been read since the last write through it, the written range is left out of its write-back (`wroteThrough` in `client/pages.go`).
The `FSYNC` that ends the call drops the page, so that later stores to that range count. [A later fix](bug-a-store-after-a-write-was-lost.md) keeps earlier ones too.
Writing such files direct would have been simpler, but then a long `sendfile`, or any long write by an unseen caller, is published in parts.

Before Linux 6.6 every `O_RDWR` descriptor writes through the pages. Without `O_DSYNC` no request follows in which to drop them, so there the race remained until [a later fix](bug-a-map-undid-a-plain-write-on-older-kernels.md).

## Test

`TestAPageThatWasReadDuringASyncedWriteDoesNotUndoIt`, "a store follows a synced write" in `TestCachedPages`, and `cases/maps/synced-write-beside-a-dirty-page-survives`.

## Cost

A synced write to a page that has just been read or mapped drops the file's pages, which are then read again.
