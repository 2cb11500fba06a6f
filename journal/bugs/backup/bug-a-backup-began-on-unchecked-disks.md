# A backup began on old disks that had yet to be checked

**Found by** reading the code, and then a simulation.

**How it showed.** Every copy of a file came back on an older image of its disk. `backup begin` succeeded before the check that finds that, and so lacked the file.

**Cause.** Where no copy was known to be whole, any server on a disk of the right identity would do.

**Fix.** One that has restarted counts only once it has caught up.

**Test.** `TestNoBackupBeginsOnOldDisksThatHaveYetToBeChecked`.

**Cost.** After all block servers have restarted, no backup begins until they have caught up.
