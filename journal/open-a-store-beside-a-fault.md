# A read or an msync misses a store that was made beside another thread's fault

**Found by** an independent test of the mount, in which a thread's `pread` gave the bytes from before its own store to a shared map.

**How it shows.** Two threads that share a map store to a clean page at almost the same moment. The later one then calls `pread`
(`read-sees-a-store-beside-a-fault`), or calls `msync` and reads through another mount (`msync-takes-a-store-beside-a-fault`), and gets the old bytes.
Each case fails within a few hundred tries, on an ordinary mount with no fault. The store is late and not gone: the next read had it in 46 misses of 46.
It is lost only if the node dies, or is fenced, before the page's next write-back.

**Cause**, as far as experiment shows it; the kernel was not traced. The first thread's fault makes the page writable, and only then marks it dirty.
A disk's filesystem marks it earlier, in `page_mkwrite`, but FUSE does not. In between, the second thread stores with no fault of its own.
Its call has the kernel write back the dirty pages, of which there are none yet, so the mount gets the READ or FSYNC and no WRITE.
With a map for each thread the second must fault too, and waits for the page's lock. That is the control, and it held in 17,000 tries.

**What could be done.** Nothing tells the mount of the fault, but dropping a page waits for its lock. So the mount could drop a file's pages
before every sync, close and direct read, while they may be stored to.

**Tried** for syncs, in `3292738`. `msync` then held for 5,118 tries. But another thread's `fsync` dropped the pages that a direct read into the map had pinned, and a third of those reads were lost for good
(`cases/direct-read-into-a-map-survives-a-sync`). That was worse, so it was undone.
