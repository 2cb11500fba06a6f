# Reads that arrived swapped passed for a seek

**Found by** testers of `b081fdbd`, with `large-input-is-fetched-once` and `streamed-input-evicts-nothing-warm`.

**How it showed.** A cold `cat` fetched up to 2.2 times its file. With a cache on disk, the second fetch came from there and counted as a reuse, so one stream evicted all that had been warmed.

**Cause.** The kernel sends several reads at once, and they reach the client in any order. Read-ahead compared each only with the last, so a late one looked like a seek, and all that had been fetched ahead was dropped. It also dropped a piece as soon as a later read began, while an earlier one still needed it.

**Fix.** A stream remembers which bytes before its furthest read were passed over or are still being read. A read of those continues it, and a piece that they overlap is kept. A read may pass over bytes while the unread ones are under half of the depth, so a reader that really skips is soon dropped.
A larger fixed slack was not used, since it would have followed every strided reader, and the kernel's window can be set to any size.

**Siblings.** `cp`, `md5sum` and maps take the same path. A read that is poured in steps does not read ahead.

**Tests.** `TestReadsThatArriveOutOfOrderFetchEachPieceOnce` fails without the fix. `TestAReaderThatBeginsToSkipIsNotFollowedFar` guards the other side. The block servers now send 100 MB for 100.
