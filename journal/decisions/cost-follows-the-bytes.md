# Cost that follows the bytes

Four ordinary patterns cost far more than their bytes. Each has a case, and each change mends only its own.

| Pattern | Cause | Change | Before | After |
|---|---|---|---|---|
| Headers, 4 KiB at a time | Read-ahead grew fourfold with each call | It follows the bytes that have been read | 95 MB for 0.3 | 3 MB |
| A file patched in 4,000 places | Each extent fetched its own copy of a chunk | A chunk that an extent has only in part is fetched once, and kept | 223 MB for 33 | 35 MB |
| Lengths that are filled in | Each closed the piece in memory | A short write inside that piece changes it in place | 8,000 writes, 4,001 reads | 8 and 5 |
| A read beside an open database | Each parsed the reader's maps | The kernel is asked about the buffer alone (`PROCMAP_QUERY`) | 785 µs | 42 µs, and 31 without the database |

A patch in place cannot be taken back, and a call that is cut short must be. So only a part that is certainly its whole call is taken so, which today means a direct write of under 256 bytes.

**Next.** Longer patches need a part to say that it is alone. An `ftruncate` before each write still commits twice, and a log of many small appends still takes one call for each piece to read: that needs a read of several pieces in the block servers' protocol.
