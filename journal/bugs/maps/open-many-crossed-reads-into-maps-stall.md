# Many crossed direct reads into maps stall, and fail

**Found by** a tester of the fixes of long reads. It is a false error, and far more frequent than at `b081fdbd`.

**How it shows.** On each of two nodes, 40 tasks read 2 MiB with `O_DIRECT` into their halves of the same mapped files. On a quiet machine, 24 to 40 of the 80 got `EIO` in seven runs of nine, at `1fadb025` and later. `b081fdbd` held in both its runs.
On a busy machine both stall: after 68 s, 55 tasks had not ended and 15 had failed, against 60 and 1 at `b081fdbd`. No wrong byte was seen.

**Cause.** It was not traced. The mount logs that a page of a map was dropped during a direct read into it. It does not depend on `--memory`.
It probably came with [the whole long read](../reads/bug-a-long-read-beside-a-truncation-was-short.md), which stays because the bug before it was a wrong answer. No fix was tried.

**Test.** `many-crossed-reads-into-maps-end`, an expected failure. It provokes a race, so it sometimes holds.
