# Open: a paused mount with hundreds of long writes is killed

**Found by** a tester, a model, with `paused-mount-with-many-long-writes-lives`.

**How it shows.** A mount has one dirty page, and is paused for most of a lease. If about 290 writes of 1 MB wait meanwhile, its guard kills it. With 200 it lives.

**Cause.** The page's write-back is behind those writes in the kernel's queue. The guard must copy each to reach it, at almost a millisecond each, and kills the mount after 250 ms without an answer.

**What was considered.** Neither was built.

| Idea | Why not |
|---|---|
| Count a request that has been read as progress | The guard begins 250 ms before the time that it needs to drop the pages. More writers would take it past the fence, with a stale page in use, which is worse than the kill. |
| Begin to read the queue sooner | No signal ends a call that has been read, so a shorter pause would make tasks unkillable. The guard cannot see the bytes in the queue beforehand. It could go by the number of waiting requests in `/sys/fs/fuse/connections`, which is the lead that is left. |
