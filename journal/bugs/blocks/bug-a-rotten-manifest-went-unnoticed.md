# A rotten record in the log's manifest went unnoticed

**Found by** a lead from reading how Pebble opens a database.

**How it showed.** The only metadata server had been started twice, and one bit was changed in the last record of its log's manifest. It then ran without any replica, logged nothing, and had deleted the table that held them.

**Cause.** Pebble takes a record that fails its checksum for a torn end, and goes on without it.

**Fix.** The first two records of a manifest are synced before it is used, so they cannot be torn. If either is unreadable the store counts as damaged, before Pebble touches it (`store/disk/manifest.go`).

**Not covered.** Later records are still not checked, nor is the state's manifest. We rotted those too, and saw no wrong answer: the server served every file, or met a hole in a Raft log and said that its store was damaged.

**Test.** `store/disk`: `TestRotInTheRecordOfAStartsFlushIsDamage`. Case: `rotten-manifest-is-noticed`.

**Cost.** One small read at a start.
