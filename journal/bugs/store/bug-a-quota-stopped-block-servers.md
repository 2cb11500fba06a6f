# A quota stopped block servers

**Found by** an independent test of the disks.

**How it showed.** The directory of `--data` reached a quota. Both block servers exited with `the disk failed`, and nothing could be read.

**Cause.** Only `ENOSPC` was taken for a lack of room.

**Fix.** So is `EDQUOT`. [Metadata servers followed later.](bug-a-quota-stopped-a-metadata-server.md)

**Test.** `block`: `TestADiskAtItsQuotaIsFullAndHasNotFailed`. Case: `quota-stops-no-server`.

**Cost.** A server cannot see its quota coming, so it keeps nothing back for its journal, which then waits for room. Set `--capacity` below the quota.
