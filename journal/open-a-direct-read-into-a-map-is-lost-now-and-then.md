# A direct read from a disk into a map is lost now and then

**Found by** repeating `direct-read-into-a-map-survives-a-sync` on a busy machine. That case has one node, and holds under delegations. With two the loss remains.

**How it shows.** A program reads from a local disk with `O_DIRECT` into a shared map and calls `msync`, while another node writes to the same file without a pause.
3 reads of 500 were not in the file, though `msync` succeeded (`direct-read-into-a-map-survives-a-recall`).

**Cause.** A recall drops the pages while the disk is filling them. `invalidate_inode_pages2` removes a page however it is pinned, and no request tells the mount of the pin.

**Tried.** Dropping by `POSIX_FADV_DONTNEED`, which spares pinned pages. It lost 0 reads of 500, but it spares mapped pages too, so SQLite lost 40 commits of 80.

**Not built.** The mount cannot refuse the read, which it never sees: only all writable shared maps. It could keep the dropped pages in a pipe and publish what changes in them later,
but nothing says when the last such read has ended.
