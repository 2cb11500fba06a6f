# A short copy wrote beyond its count

## Found by

An independent test of [the fix for copies](bug-a-copy-was-published-in-steps.md).

## How it showed

A `sendfile` through an `O_DSYNC` descriptor returned 65,536, and the next 64 KiB of a map of the file held the source's bytes too. They were published in place of the program's stores.

## Cause

Such a descriptor writes through the kernel's pages. The kernel had put the next step in them before the mount refused it, and a dirty page was then written back.

## Fix

A step that went through the pages is refused only if no map can have them: the file is not open for reading on that mount, or the step lies past its last page (`mayBeMapped`).

## Test

`TestASyncedCopyChangesNothingBeyondItsCount`, and `cases/writes/short-copy-writes-no-more`.

## Cost

Any other such copy was published in steps, until [a later fix](../reads/bug-a-synced-copy-beside-a-reader-went-in-steps.md).
Its syncs cannot be put off, since nothing tells the last step, whose sync must be real.
