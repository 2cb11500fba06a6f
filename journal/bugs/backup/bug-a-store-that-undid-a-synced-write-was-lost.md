# A store that undid a synced write was lost

## Found by

Reading the documents' own list of limits.

## How it showed

One process marked a byte with an `O_DSYNC` write. Another saw the mark in its map, stored the old value back before the write had returned, and called `msync`. The file kept the mark.

## Cause

A page that was read since the file's last sync was [suspected of lacking the write](../maps/bug-a-store-after-a-write-was-lost.md), however long before the write it was read. Old bytes in such a page are not taken for stores.

## Fix

A page can lack a write only if it was read while the writer held the file's lock. So before a read of pages is answered, a visitor takes that lock, and those pages are
suspected of no later write (`settlePages` in `mount/pages.go`). So does every other request that comes under the lock.

## What is left

If the writer holds the lock just then, it has either copied its bytes into the page that was dropped, or waits to copy them into the new one. The mount gets the same
`READ`, `WRITE` and write-back either way, and must keep the write. A look at the kernel's page would come after a quick store.
Writing such files direct has no such doubt, but then a long `O_SYNC` write through io_uring, or by an unseen caller, is published in parts.

## Test

`TestAStoreThatUndoesASyncedWriteUnderWayIsKept`, and `cases/backup/store-that-restores-a-byte-survives`. `cases/backup/store-that-restores-a-byte-survives-reloads`, in which a third process keeps dropping the page, is expected to fail.

## Cost

One visit for each read of pages of a file that is open `O_RDWR` and also written through its pages: under `O_SYNC`, or before Linux 6.6.
