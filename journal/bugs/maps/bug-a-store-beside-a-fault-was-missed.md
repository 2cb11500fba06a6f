# A read or an msync missed a store that was made beside another thread's fault

**Found by** an independent test of the mount, in which a thread's `pread` gave the bytes from before its own store to a shared map.

**How it showed.** Two threads that share a map store to a clean page at almost the same moment. The later one then calls `pread`
(`read-sees-a-store-beside-a-fault`), or calls `msync` and reads through another mount (`msync-takes-a-store-beside-a-fault`), and gets the old bytes.
Each case fails within a few hundred tries, on an ordinary mount with no fault. The store is late and not gone: the next read had it in 46 misses of 46.
It is lost only if the node dies, or is fenced, before the page's next write-back.

**Cause**, as far as experiment shows it; the kernel was not traced. The first thread's fault makes the page writable, and only then marks it dirty.
A disk's filesystem marks it earlier, in `page_mkwrite`, but FUSE does not. In between, the second thread stores with no fault of its own.
Its call has the kernel write back the dirty pages, of which there are none yet, so the mount gets the READ or FSYNC and no WRITE.
With a map for each thread the second must fault too, and waits for the page's lock. That is the control, and it held in 17,000 tries.

**A first fix**, in `3292738`, dropped the file's pages at every sync, since a drop waits for the page's lock. But another thread's `fsync` then dropped the pages that a direct read into the map had pinned,
and a third of those reads were lost for good (`cases/maps/direct-read-into-a-map-survives-a-sync`). That was worse, so it was undone.

**Fix.** Nothing tells the mount of the fault, but the store is in the page. Before an `fsync`, `msync`, `syncfs`, close or direct read, the mount fetches the kernel's pages with `FUSE_NOTIFY_RETRIEVE`,
which locks and drops nothing, and compares them with their images (`client/unsent.go`). While one differs and has not been written back since the request came, a visitor calls `sync_file_range`
(`mount/unsent.go`). That visitor keeps the pages, and offers the kernel the mtime that it holds, since a new one would drop them.
The fetched bytes only say what to wait for. They are never published, so a page that differs for any other reason costs time and no data.

**What is left.** The visitor needs `CAP_DAC_READ_SEARCH`, so a mount that is not root's is as before (`cases/maps/msync-takes-a-store-beside-a-fault-without-handles`).
Its way to the file is a look-up, which must offer an mtime before it can learn the one that the kernel holds, and so would drop pinned pages as the first fix did.
Also as before are `sync`, [a close by `dup2` or `close_range`](bug-a-signal-failed-the-sync-of-a-large-map.md), and a fault that is kept off its CPU for over six seconds between its two steps.

**Test.** `TestAStoreIsUnsentUntilItsPageIsWrittenBack`, `TestAStoreBesideAnotherThreadsFaultIsReadAndSynced`, and the two cases. `SYNCFS=1` has the second call `syncfs`.

**Cost.** Only for a file that is open `O_RDWR` and has had pages loaded on that node. A direct read copies the loaded pages of its range once more, and a sync or close all of them, up to 256 MiB.
On a very busy machine an `msync` of one page went from 4 to 5 ms with 1 MiB loaded, and from 3 to 250 ms with 200 MiB.
A page that differs and never becomes dirty holds up one call for six seconds, and the mount logs that. No load has shown one. An independent test found that each child's `exec` pays that too: 550 ms with 200 MiB, against 2. A handled `SIGTERM` in that time gives `EIO` (`sync-of-a-large-map-outlasts-a-signal`). We kept the fix, since the old bug lost a synced store and said nothing.
