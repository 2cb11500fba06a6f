# A dead mapper's stores failed unrelated calls

**Found by** an independent record of calls under faults.

**How it showed.** A node died with a shared map's pages. On healthy nodes, `syncfs` then gave `EIO` to tasks that had never opened that file. A synced `write` to it took effect, and gave `EIO`.

**Cause.** The notice of another node's lost stores was kept as a loss of the mount's own writes.

**Fix.** It fails only the file's `msync`, `fsync` and unlock, which is how a map's users hear. The kernel does not tell the first two apart, so the record still counts those errors against a healthy mount.

**Test.** `client`: `TestAnotherNodesLostStoresFailNoSyncedWriteAndNoSyncOfTheMount`.

**Cost.** None.
