# A memory map undid a plain write, before Linux 6.6

## Found by

A run of the cases on older kernels. It was known from reading the code.

## How it showed

One process stored to a page through a map, one wrote records to it through an `O_RDWR` descriptor, and others opened the file. Under Linux 6.1, one record in a thousand got its old bytes back.

## Cause

The race of [a synced write](bug-a-map-undid-a-synced-write.md). Before Linux 6.6 only cached files can be mapped, so every `O_RDWR` descriptor writes through the pages. No `FSYNC` follows such a write, so it was left unprotected.

## Fix

The write is protected in the same way, and the pages are dropped before its own request is answered (`mendPages` in `mount/pages.go`).
That request may have its last page locked. So it stops waiting once the visitor is seen to sleep on a page, or after a second, and the drop ends just after the call.
The write is safe then too, but a store to its bytes in that moment can be lost, as [docs/posix.md](../../../docs/posix.md#each-call-is-wholly-visible-or-absent) says.

Before Linux 5.16 a visitor's `close` takes the file's lock, which the write holds. There nobody waits for that close.

## Test

`TestAPageThatWasReadDuringAPlainWriteDoesNotUndoIt`, and `cases/maps/plain-write-beside-a-dirty-page-survives` under Linux 6.1.

## Cost

Only before Linux 6.6: a write to a page that has been read since the last write mostly drops the file's pages, and can wait 4 ms. In the case, which races on purpose, writes are about six times slower.
