# `backup end` exited with 0 though every copy of some data had gone missing

**Found by** reading the code.

**How it showed.** If both of a file's block servers went down or lost their disks during a backup, the command named them, and a nightly job still saw success.

**Cause.** Nothing compared the missing servers with what the backup could do without.

**Fix.** It ends the backup, and exits with 1 if as many block servers lack a part as there are copies, or no metadata server has some partition.

**Test.** `TestABackupSaysOnceItHasLostTooManyDisks`.

**Cost.** It also exits with 1 if those disks had been copied in time.
