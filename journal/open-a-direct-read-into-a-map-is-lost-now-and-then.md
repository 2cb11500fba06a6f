# A direct read from a disk into a map is lost now and then

**Found by** repeating `direct-read-into-a-map-survives-a-sync` on a busy machine.

**How it shows.** One thread reads from a local disk with `O_DIRECT` into a shared map and calls `msync`, while another calls `fsync` on the mapped file. No other node writes.
In one or two runs of a hundred, of 150 reads each, a read's bytes were in neither the map nor the file, though `msync` succeeded. So the case usually holds.

**Cause.** The map lacks the bytes, so its pages were dropped while the disk was filling them, which the mount [cannot see](../docs/posix.md#reading). What drops them has not been traced.
Our guess is that the mount hears of its own publication before the answer to it, and takes it for another node's.

**Tried.** No fix has been tried.
