# An estimate of room raced with compactions

**Found by** the race detector, in a new test.

**How it showed.** Only there.

**Cause.** Pebble's `EstimateDiskUsage` copies a list of annotations while a compaction changes one.

**Fix.** The estimate adds up the tables itself.

**Test.** `disk`: `TestDeletesGiveRoomBackThoughNothingMoreIsWritten`, with `-race`.

**Cost.** Each estimate looks at every table's bounds.
