# A killed `writev` left part of its record

**Found by** an independent record of calls, which met it once.

**How it shows.** A task appends records, each with one `writev` of 1,000 buffers, and is killed. In 17 logs of 20 the last record was cut short, each time after a multiple of 256 buffers (`killed-writev-leaves-no-torn-record`).
A record from one small buffer is never torn. The original sighting was not kept, so that this was its cause is an inference.

**Cause.** The kernel sends a call in parts of at most 256 buffers or 1 MB, and sends no more once the caller is killed. The mount saw only that the caller had gone, and published what it had.
A local filesystem does the same: on ext4, 98 of 200 such kills tore a record.

**Fix.** The first part of an append, or of a write from many buffers, fetches the rest from its caller's memory, as a synced write does (`mount/synced.go`). A killed caller waits for that part's answer, so its memory is still there.
We did not drop the torn call instead: one that returned a true short count looks the same.

**Test.** `cases/writes/killed-writev-leaves-no-torn-record`.

**Cost.** Such calls are copied twice, which was not measured. Other writes of over 1 MB, and those of callers that the mount may not trace, can still be torn by a kill.
