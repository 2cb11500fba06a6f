# One long read had parts of two writes of its own mount

**Found by** an independent test of long reads.

**How it showed.** A `pread` of 3 MiB, beside a writer on the same mount, gave parts of two writes.

**Cause.** The mount compared only the published version between the parts of a read. Reads also see the draft, even in the middle of a long write.

**Fix.** `ReadState` also counts the draft's parts, and notes another thread's unfinished write. Either has the draft published, which happens only between calls, and the call read again from that publication.

**Test.** `cases/reads/one-long-read-sees-one-state-beside-a-local-writer`, `TestAReadStateShowsUnpublishedWrites`.

**Cost.** A read of more than 1 MB that races a write on its own mount waits for a publication.
