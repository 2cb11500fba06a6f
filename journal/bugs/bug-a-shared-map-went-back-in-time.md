# A shared map went back in time

**Found by** an independent test of SQLite under faults.

**How it showed.** When a node died or the disks filled, SQLite on another node destroyed synced commits.

**Cause.** Stores to its shared index stayed unpublished, or were dropped when a write-back failed, and no other map was told.

**Fix.** In part. Stores outlast an outage and full disks, and are published soon after an unlock. That narrows the window and does not close it: nothing yet records that a delegation ended with stores unpublished.

**Test.** `sqlite-commits-outlast-their-node`, `sqlite-wal-outlasts-full-disks`, `scattered-stores-outlast-a-long-outage`.

**Cost.** A mapped file gives back its delegation after an unlock.
