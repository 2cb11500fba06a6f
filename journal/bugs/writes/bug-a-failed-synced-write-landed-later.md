# A synced write that had failed landed later

**Found by** an independent test of the fixes to the mount.

**How it showed.** A synced write waited for the block servers, and a handled signal made it fail with `EIO`. Another node wrote the file and closed it.
When the link healed, the failed write replaced those bytes (`cases/writes/interrupted-synced-write-takes-no-effect-later`). On a mount without `syncfs`, every write is a synced one.

**Cause.** Its publication went on in the background, as after a failed `fsync`. Only a failed `close` held it to a condition.

**Fix.** So does a failed synced write: its bytes are published only if nobody else has changed the file.

**Test.** `internal/client`: `TestASyncedWriteThatFailedOverwritesNothingLater`.

**Cost.** If the file has changed, the node's other unpublished writes to it are dropped too, and their writers get `EIO`.
