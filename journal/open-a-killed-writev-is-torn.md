# A killed `writev` leaves part of its record

**Found by** an independent record of calls, which met it once.

**How it shows.** A task appends records, each with one `writev` of 1,000 buffers, and is killed. In 17 logs of 20 the last record was cut short, each time after a multiple of 256 buffers (`killed-writev-leaves-no-torn-record`).
A record from one small buffer is never torn. The original sighting was not kept, so that this was its cause is an inference.

**Cause.** The kernel sends a call in parts of at most 256 buffers or 1 MB, and sends no more once the caller is killed. The mount sees only that the caller has gone, and publishes what it has, as [posix.md](../docs/posix.md#each-call-is-wholly-visible-or-absent) says.
A local filesystem does the same: on ext4, 98 of 200 such kills tore a record.

**Tried.** No fix was built. A task that exits just after a whole call looks the same, and to drop that call would lose data. To tell them apart the mount would have to read each call's length from its caller's memory.
