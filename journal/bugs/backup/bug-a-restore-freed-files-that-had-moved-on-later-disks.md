# A restore freed files that had moved on later disks

**Found by** an independent test of backups.

**How it showed.** Two added block servers kept their later disks. A show that compaction had moved there was freed as orphans.

**Cause.** Only a witness could show that it had seen a lost history.

**Fix.** After a restore from a backup, a server that holds data and was not reverted makes the filesystem count as salvaged.

**Test.** `restore-spares-moved-files-on-servers-that-are-no-witnesses`.

**Cost.** One stored counter for each block server, and one more transaction for each server in a sweep.
