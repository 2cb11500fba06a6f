# A memory map undid another node's stores

## Found by

Reading the documents' own list of limits.

## How it showed

Two nodes mapped one file, stored to different bytes of one page, and called `msync`. One of the two stores was lost. So was another node's closed `write` to that page.

## Cause

The kernel writes back whole pages, and the mount published them whole, with the bytes that they had when they were loaded.

## Fix

Every page that could be stored to has an image, and a write-back's piece notes the bytes that differ from it (`client/stores.go`).
The piece is published whole only on condition that no other mount has changed the file. Otherwise its stores are laid over the file's
present bytes, and those are published on condition that they are still there. Reads lay them over in the same way meanwhile.

A write for each run of stores would need no condition. But a page of numbers has a thousand runs, and [that had stalled a file before](bug-a-store-after-a-write-was-lost.md).

## What is left

A store that changes nothing in its page cannot be seen. If another node has changed that very byte since the page was loaded, the store loses, though it came later.
Before, it won, along with the rest of the page. The mount gets the same dirty page whichever byte was stored to, so no rule for write-backs can serve both this and the bug above.
It would take one owner for each page across the farm, whose pages every other node's publication must first recall. That was not built.

## Test

`internal/client/stores_test.go`. The cases `maps-on-two-nodes-keep-both-stores` and `maps-on-three-nodes-lose-no-store`. `store-of-what-a-stale-map-shows-survives` is expected to fail.

## Cost

- The mount keeps a copy of each loaded page of a file that is open `O_RDWR`. Beyond 256 MiB for one file, where it was 4 GiB, the file's pages are dropped and read again.
- Once another node has changed the file, each piece of a write-back is read back, stored again and published by itself.
- `OrIfExtents` can name a hole. An older server goes by the version alone, which only makes for more tries.
