# A direct read from a disk into a map is lost now and then

**Closed in format 6,** by [an error from the next sync](../../decisions/pages-that-leave-unasked.md), but for the ways listed there.

**Found by** repeating `direct-read-into-a-map-survives-a-sync` on a busy machine. That case has one node, and holds under delegations. With two the loss remains.

**How it shows.** A program reads from a local disk with `O_DIRECT` into a shared map and calls `msync`, while another node writes to the same file without a pause.
3 reads of 500 were not in the file, though `msync` succeeded (`direct-read-into-a-map-survives-a-recall`).

**Cause.** A recall drops the pages while the disk is filling them. `invalidate_inode_pages2` removes a page however it is pinned, and no request tells the mount of the pin.

**Tried.** Dropping by `POSIX_FADV_DONTNEED`, which spares pinned pages. It lost 0 reads of 500, but it spares mapped pages too, so SQLite lost 40 commits of 80.

**A refusal, tried** in `55dfe6c` and removed in `9629add`. A pinned page has been dirty, so before each drop the mount spliced every page that had been written back into a pipe.
It kept 16 MiB of them for each file, compared their sums at each sync and as it let them go, and gave `EIO` if one had changed.

| | Without it | With it |
|---|---|---|
| A fast disk: reads lost | 3 of 500 once, 0 of 1,000 later | 0 of 2,000, and none refused |
| The time for those 500 reads, on a machine whose load varied | 9 s | 50 s |
| A slow read, while 10 MiB are stored and recalled | Not run | `EIO` |
| The same with 20 MiB, in under 3 s (`slow-direct-read-into-a-map-survives-recalls`) | Lost | Lost, and `msync` succeeded |

Any other bound falls in the same way. We had guessed that the pages could go at the next sync, but that may be another thread's, while the read goes on. So they would have to stay until the last close,
and each recall adds all that was dirtied. To give `EIO` at the bound would fail every map that two nodes share for long, as SQLite's.
To publish the late bytes is no better: the program has already seen the map without them, and may have stored over them.

**Nothing shows the pin.** Stealing a page from a pipe tests its references only while it is in a file, `POSIX_FADV_DONTNEED` counts mappings among them, and `/proc/kpagecount` counts only mappings.

**Fix, for recalls.** We had missed that pages can be unmapped without being dropped. If a mapper has an `O_DIRECT` descriptor, a recall unmaps them by `process_madvise(MADV_PAGEOUT)`, writes them back,
and calls `POSIX_FADV_DONTNEED`, until none is left. That spares just the pinned ones. It serves faults meanwhile. After 10 s it drops them, and the next sync gives `EIO`.

**Test.** `vfs/testdata/recall-in-a-direct-read.txt`, and both cases. The slow one gets the error, since its read waits for the other node's write.

**Cost.** Each recall of a map that can be stored to reads the mappers' `fdinfo`. Other nodes wait for a direct read.

**Still open.** The kernel pages out nothing that two processes have mapped, or for a mount without `CAP_SYS_NICE`. The recall then goes by the calls that it sees, and can miss one that is just beginning, or is asynchronous.
A forked child that has made no request is not looked at. A local `mmap`, or a `write` to the same page, still drops pages with no request, as `read-into-a-mapping-survives-without-ptrace` shows. Other local calls and an outage [tell only of a blocking read](bug-a-recall-lost-an-asynchronous-read-into-a-map.md).
