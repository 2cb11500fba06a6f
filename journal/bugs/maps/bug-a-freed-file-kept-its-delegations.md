# A freed file kept its shared delegations

**Found by** reading the code.

**How it showed.** Their rows stayed until their mounts released them or ended.

**Cause.** `erase` did not know of the table.

**Fix.** It deletes them with the inode.

**Test.** `TestAFreedFileLeavesNoDelegation`.

**Cost.** One more read for each inode that is freed.
