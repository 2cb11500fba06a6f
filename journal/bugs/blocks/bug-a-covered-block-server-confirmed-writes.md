# A block server confirmed writes after a disk was mounted over it

**Found by** an independent test of the servers.

**How it showed.** Disks were mounted late. Files that were confirmed afterwards gave `EIO` after a restart.

**Cause.** Each sync checked the open file, and not that its path still led to it.

**Fix.** It checks both, and the server stops if they differ.

**Test.** `covered-block-directory-is-noticed`, `TestAFileThatIsDeletedOrCutUnderItsServerIsAFailedDisk`.

**Cost.** One `stat` for each sync.
