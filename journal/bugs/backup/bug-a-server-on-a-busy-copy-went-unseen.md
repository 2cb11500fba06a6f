# A server on a busy copy went unseen

**Found by** an independent test of backups.

**How it showed.** `restore` did not find added servers, the salvage found no partition, and `status` never named the restore.

**Cause.** Such a store does not open, and its server answered from empty databases.

**Fix.** It takes and spreads its manifest's roster, and says that it stands by. A salvage that finds no other copy restores the backup.

**Test.** `restore-finds-added-servers-without-the-founders-copy`, `salvage-takes-a-copy-from-a-backup`, `status-asks-for-a-restore-on-busy-copies`.

**Cost.** None.
