# A read from another mount missed its map

**Found by** an independent test of the manual's exceptions.

**How it showed.** A tile was read from a mount for inputs into a shared map on a mount for outputs. `msync` succeeded, and the file lacked it.

**Cause.** The kernel fills pages that it took in hand before it asked, though they have been dropped since. A mount made up for that only for its own maps.

**Fix.** A mount that has maps which can be stored to says so, by a lock on a byte of `/dev/fuse`. The others then fill its maps as they do their own.
To look at the caller's maps at every read would slow the nodes that have none.

**Test.** `read-from-another-mount-into-a-map-survives`.

**Cost.** One `fcntl` for each read. While any mount of a machine has such a map, each read on the others looks in `/proc`.
