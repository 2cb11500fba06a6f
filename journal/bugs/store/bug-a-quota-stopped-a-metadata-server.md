# A quota stopped a metadata server

**Found by** looking for the mistake behind [the same bug in block servers](bug-a-quota-stopped-block-servers.md).

**How it showed.** Its directory reached a quota, and the server exited with `disk quota exceeded` (`cases/store/quota-stops-no-metadata-server`).

**Cause.** Only `ENOSPC` was taken for a lack of room.

**Fix.** So is `EDQUOT`, in a write, in the ledger and at the start. The server waits for room, and the others carry on without it.

**Test.** `internal/store/disk`: `TestAPatientDiskWaitsAtItsQuota`.

**Cost.** None. A server cannot see its quota coming, so it gives no `ENOSPC` ahead of it.
