# sendfile met the old end within a write

## Found by

Reading the documents' own list of limits.

## How it showed

Another node overwrote and extended a file with one write. For half a second `sendfile` gave the start of that write, and then an end of file.

## Cause

A greater size is held back until readers have had time to finish with the padded last page. The pages were dropped at the start of that time, and read again at once, with the new bytes.

## Fix

A read of that page now waits out the time itself, and gives the kernel the size before it is answered (`outlastPadding` in `mount/growth.go`).

## Test

"An extending write is sent whole" in `TestCachedPages`, and `cases/reads/sendfile-gives-a-whole-write`.

## Cost

A map or a `sendfile` that needs the last page of a file that has just grown elsewhere waits half a second. A `stat` behind it can wait a second, where it waited half.
