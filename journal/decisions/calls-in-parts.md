# Calls that the kernel sends in parts

## A killed write through the pages

The kernel ends a part at each page that it has filled only partly and does not have in full, so even a short write can have three. It sends no more once its caller is killed.
In `killed-records-through-the-pages-are-whole`, 24 of 24 files had a torn record. Before Linux 6.6 every `O_RDWR` descriptor is written that way.

| Option | Outcome |
|---|---|
| Drop it and fail the file's writers, as for a write of over 1 MB | Not built. A frame of SQLite's log spans two pages, so many a kill would fail the database's other users. |
| Put the rest in the draft at the first part, as for a direct write | Not built. The pages would lack it in every such call, and not only in a killed one. |
| **Keep a copy of the rest, and write it if the call ends early and its caller is dying** | 0 of 192 files wrong, and 0 of 24 on 6.1. |

The copy goes in before the next request that ends a call, and the pages are then recalled. If `/proc` does not show the caller dying, the write is dropped and the file's writers fail. So the look chooses between a cure and an error.

We first moved a shared offset from where the last part had left it, and 65 of 96 files were wrong. Under `O_SYNC` the kill also stops the `FSYNC`, the call fails, and the kernel leaves the offset at its start. Both places are now mended.

**What it costs.** A write through the pages that has several parts pays one copy from its caller's memory and one read of its limits. A direct write pays a look in an empty table.

**What is left.** Writes that show no length are in [killed-writes.md](killed-writes.md).
A reader on the same node can see the first parts until the killed process has exited.

## A long read by io_uring

Its parts were 1 MiB, like the whole calls of many programs. Now `max_read` is 1,044,481 bytes, as `max_write` is. A read into one buffer goes on only after a part of just that length, which no program asks for.
The mount sums such parts. After a change it reads them again, and ends the call with a short count only if they differ, so appends and writes elsewhere end nothing (`io-uring-reads-are-full-beside-other-changes`).

The first form still mixed 25 of 111 reads. We had read in 6.1 and 6.12 that a worker does not follow up a short read. But a trace on 7.3 showed the same part asked for again at once, and answered as a new call. Both sources do that for a read that is not handed to a worker.
The part is now refused twice: 0 of 81. Where the kernel does not ask again, the program's own next read at that offset can get that `EINTR`.

**What it costs.** A read of exactly 1 MiB into aligned memory is two requests, and was one. One of 4 MiB is five, and was four. We did not time that. To keep 1 MiB would have given `EINTR` to programs that rewrite a file in place in such blocks.

**Before Linux 6.6 it stayed open, [until this](one-state-for-every-read.md).** There the read goes through the pages, and 5 of 15 mixed two writes. We had a recall wait for the ring's worker as for a `read`, and 3 of 14 still did.
A trace showed no worker: the caller reads within `io_uring_enter`, with many a `GETATTR` and nothing to tell a new request from the rest of one. That code was not kept.

## Three cases on an emulated Linux 6.1

`write-beside-a-dying-writer-follows-its-call` and `killed-writes-offset-outlasts-a-pwrite` ended with `EIO`, and `report-after-a-killed-job-follows-its-write` with an empty log.
A traced build showed one cause in all three. A part that the mount had fetched for the killed caller waited for the block servers for 421, 321 and 292 ms. After 250 ms a killed caller's wait ends,
so the write was dropped whole, and each later call on the shared descriptor got `EIO`. With that limit at 100 s the third case held. The other two then met no `EIO`, but took 61 s for each of their three turns, and ran out of time.

So a slow machine gives an error there, and no wrong answer. `killed-write-that-waits-is-absent-and-told-of` forces the same on any machine.

## A design that lost

Letting a recall wait for a read of pages by io_uring did not stop that read from mixing two writes on Linux 6.1. The commits "Let a recall wait for a read of pages by io_uring" and "Take back the recall's wait for a read of pages by io_uring" add and remove it.
