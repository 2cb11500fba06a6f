# A cache on the node's disk

Renders take a node's memory, so neither the mount's chunks nor the kernel's pages last, and 800 nodes fetch the same textures again.

A chunk is named by its file, its place in an arena and its checksum, and published bytes never change. So the cache needs no recall, no sync and no recovery: a reader asks only for what its extents name, and checks what it gets.

| Layout | Outcome |
|---|---|
| A file for each chunk | Not built. 200 GB would be three million inodes, and each eviction an unlink. |
| Fixed slots of 64 KiB | Not built. Most inputs are far smaller than a slot. |
| **Segments that are appended to, each with an index beside it** | Eviction is two unlinks for a sixty-fourth of the cache. A new mount reads 12 bytes for each chunk. |

Plain first-in, first-out would let one stream flush everything. So a chunk that is read from the disk, or warmed, is copied to a protected segment, and the others go first. That writes a busy chunk twice.
`warm` is an ioctl, and not a plain read: a read may be answered from memory, and never reach the disk.

In `disk-cache-outlasts-its-mount`, a warmed tree of 12 MiB outlasts a stream of 64 MiB in a cache of 32, and a kill of its mount. Nothing has been timed, and no real slow disk has been tried: the test of a hang only fills the slots for reads.

**Next.** The index takes 50 bytes of memory for each chunk, so a cache of several terabytes would need one on disk. It has no metrics.

## First timings

`compare/inputs` on a quiet 32-core machine, before inputs were kept in the kernel's pages. Only one run of three got this far before its time limit, and none reached the reads from a warmed disk, so **what the cache gains is still not measured.**
`warm` took 2.7 s for 1 GiB and 2,000 small files. Reading that GiB while it filled the cache took 2.4 s, against 1.9 to 4.3 s with no cache, and the small files 4.5 s against 4.1 to 4.6 s.
