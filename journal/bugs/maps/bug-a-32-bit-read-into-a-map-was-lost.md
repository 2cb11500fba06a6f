# A 32-bit program's direct read into a map was lost

**Found by** a search for the reads that the page of promises said could still be lost, and that no page named.

**How it showed.** A 32-bit call read 64 KiB from the mount with `O_DIRECT` into a shared map, and another process mapped the file meanwhile. None of it reached the file, and `msync` succeeded.

**Cause.** Such a call has other numbers. So the mount neither stored its bytes through the map, nor counted it as a read that pins pages.

**Fix.** Both now know the five reads of i386. The mount also stored nothing if it could not read the caller's maps, as beside a waiting `mmap`. The read now waits for those.

**Test.** Case: `direct-read-into-a-map-survives-i386`. With `FROM=disk` it lost nothing before the fix either, and now fails its sync, as a 64-bit read does.

**What is left,** by reading: a 32-bit program on arm64, and a process that a security module hides, if it reads from another filesystem.
