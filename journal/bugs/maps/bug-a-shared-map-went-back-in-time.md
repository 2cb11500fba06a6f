# A shared map went back in time

**Found by** an independent test of SQLite under faults.

**How it showed.** When a node died or the disks filled, SQLite on another node destroyed synced commits.

**Cause.** Stores to its shared index stayed unpublished, or were dropped when a write-back failed, and no other map was told.

**Fix.** Stores outlast an outage and full disks, and are published soon after an unlock. That only narrowed the window.
So the file's record now notes that it has been mapped for storing, and counts each exclusive delegation that then ends by a fence or with stores dropped.
Holders of older locks get no more pages, and no lock is granted until they have gone, so the next user finds itself alone and rebuilds the index. Other maps fail their next sync.

To refuse only the locks would not do: SQLite's last connection makes its checkpoint under no lock of the index. To refuse pages to every map would kill programs that
only fill their own parts of a file, whenever a neighbour died.

An independent test of that fix found more. The index could be handed over before the unsynced log that it told of, so a map's release now waits for the mount's other delegated writes (`sqlite-index-runs-ahead-of-no-log`).
A mount that stopped in order counted as dead, and now gives its maps' delegations back (`orderly-stop-kills-no-database-user`). An unlock missed a loss from before its lock (`unlock-tells-of-a-map-that-went-back`).
A file still counts as mapped after its last map has gone: nothing orders the answers that would set and clear that.

**Test.** `client/loststores_test.go`, `sqlite-commits-outlast-a-sudden-death`, `sqlite-commits-outlast-their-node`, `sqlite-wal-outlasts-full-disks`, `scattered-stores-outlast-a-long-outage`.

**Cost.** A mapped file gives back its delegation after an unlock, and its first map takes one more commit. Nobody can know whether the dead node had stored,
so its death within about half a second of a query also ends the database's other users. Three fields in the inode's record, and three in requests.
