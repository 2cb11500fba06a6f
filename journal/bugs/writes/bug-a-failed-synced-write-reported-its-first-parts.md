# A synced write that failed reported its first parts as written

**Found by** an independent test of the mount.

**How it showed.** A mount was fenced, and a `write` of 3 MiB under `O_SYNC` and `O_APPEND` returned 3,133,443. The file had no bytes. `RWF_DSYNC` did the same.

**Cause.** Such a write is direct, so no FSYNC follows it. The mount answered its parts as they came, and published at the last.
When that one failed, the kernel returned the sum of the others, and not the error.

**Fix.** `mount/synced.go`. No part is answered before it is published. To keep the call whole, its first part reads the rest from the caller's memory,
as far as the kernel would, and publishes all of it. The later parts are only counted. Where the memory cannot be read, each part is published by itself, as before.

**Test.** `internal/mount`: `TestALongSyncedWriteReportsOnlyWhatIsPublished`. Case: `failed-synced-append-confirms-nothing`.

**Cost.** The bytes of a synced direct write of several parts are copied out of its caller twice.
