# Copies served before a restore

**Found by** an independent test of backups.

**How it showed.** On new machines, copies listed files that gave `EIO`. Copies that were put over the live files served the live metadata above old block disks, and a later restore said that all was well.

**Cause.** Only a mark could outdate a disk. New machines have no note, and a newer Pebble manifest survives a copy. The leader then removed the backup, as one that had ended.

**Fix.** The note names the server's backup. A disk with any other stands by.

**Test.** `copies-on-new-machines-wait-for-the-restore`, `copies-put-over-the-live-files-restore-or-are-refused`, `TestCopiesOfCrashedServersOnNewMachinesNeitherServeNorGoBackUnasked`.

**Cost.** The note has a third line. If most metadata servers lose their notes and restart during a backup, they wait for `restore --to latest`.
