# Waits for the size of a growing file whose pages are in use

**Found by** independent tests of the mount.

**A task's turn takes seconds** (`calls-on-a-growing-mapped-log-are-prompt`). Another node appends to a log, and five tasks here use its end by maps, `O_DSYNC` writes and `sendfile`. An open, a seek, a store, an `msync` and a close together took up to 5 s.
It was first seen on a mount in its own PID namespace, but an ordinary mount is as slow, and so is `252704b`. Without the appends no turn took over 0.4 s. Nothing was lost, and nothing hung.
At `73e874b`, whose reads of pages wait for the file's lock beside an `O_DSYNC` descriptor, that rose from 5 s to between 8 and 11 s, side by side on a busy machine. The longest that we have seen since is 16 s.

By the code, each call that learns a greater size waits half a second or more for readers to finish with the padded page (`mount/growth.go`), and the next call meets a later append. A shorter wait would make
[zeros for a starved reader](../reads/open-zeros-for-a-starved-reader.md) likelier, so none was tried.

**`sendfile` meets the end within a write** (`sendfile-meets-no-end-beside-a-slow-utime`). A process at nice 19 calls `utime` over and over on a busy CPU, and another node lengthens the file. A reader got the first page of a write and then the end of the file.
The first test saw that in about 0.6% of reads. The file is sound.

By the code, no greater size may be told [until the reply to the `utime` has landed](bug-a-late-reply-took-back-a-size.md), and a read of pages waits only 0.1 s for that (`pagesPatience`), since the change may be waiting for those very pages.
A longer wait would stall such changes and still have an end, so none was tried.

**Since fixed.** The cases above hold now that pages are kept only under [delegations](../../../docs/delegations.md). Which change cured each was not traced.
