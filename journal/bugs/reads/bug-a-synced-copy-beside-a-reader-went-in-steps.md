# A synced copy beside a reader went in steps

## Found by

An independent test of [the fix for short copies](../writes/bug-a-short-copy-wrote-beyond-its-count.md).

## How it showed

Other nodes saw a `sendfile` through an `O_SYNC` descriptor 64 KiB at a time, if the file was open for reading on its node, even through the same descriptor.

## Cause

The kernel puts each step in its pages before it asks. The mount did not dare refuse one that a map might share.

## Fix

The sync of a step now writes back and drops the file's pages. The next step then goes into pages of its own, which hold no store. It is refused, and those pages are dropped.
Their images have the refused bytes, so a store that comes in between does not carry them into the file (`takeBack` in `client/pages.go`).

## What is left

If a reader has loaded those pages again between the two steps, the kernel's copy has changed what a map shows, and perhaps replaced a store. That step is taken, as before.
To keep the reader out would keep the pages locked, and the copy waits for them with the file's lock held.

## Test

`TestASyncedCopyBesideAReaderEndsWithItsFirstSync`. The cases `synced-copy-beside-a-reader-is-whole` and `synced-copy-to-the-end-is-whole`. `synced-copy-beside-a-busy-map-is-whole` is expected to fail.

## Cost

Such a copy returns a short count after 64 KiB, as it does with no reader, and drops the file's pages twice.
