# One idle connection stops SQLite after a death

**Found by** a tester. `sqlite-wal-goes-on-after-a-death` shows it, and is still an expected failure.

**Cause.** The dead node had the pages of the log's index, so the map is [torn](bug-a-shared-map-went-back-in-time.md). SQLite rebuilds its index only for a connection that finds no other's lock, and an idle one keeps its lock.

**Tried: clear the index's header.** That has the next transaction rebuild the index. It need be no guess, since the header has a version and a checksum, and it could wait until no connection is in a transaction.
We tried it on a local filesystem with SQLite 3.40.1. It works while the log has frames, but it lost a commit in these steps:

1. A connection opens a database whose log is empty, reads a table, and lies idle.
2. Another inserts a row, and runs `pragma wal_checkpoint(truncate)`.
3. The header is cleared, and a third connection reads, which rebuilds the index.
4. The idle one does not see the row. Its next insert overwrites it.

Without the clearing, the row is kept. An index that is rebuilt from an empty log presumably has the very header that the idle connection remembers, so that one trusts its cache. A safe rule would have to read the log too, and follow SQLite's private invariants.

| Not built | Why |
|---|---|
| End the old connections' locks, since they get only errors from then on | A healthy node's lock would be granted to another. No call says that a lock only marks a user. |
| Grant locks if the last turn that ended was published | SQLite ignores a failed unlock, so the dead node's last commit may be confirmed, and missing from the index. The next writer would overwrite it. |
| The same, but only if the dead node has published nothing since that turn | It would cure the case, where nothing was written. But no partition knows that of the others' files, and programs whose turns only store would no longer hear of the loss. |
