# `backup end` forgot what the backup began without

**Found by** an independent test of the operator's tools.

**How it showed.** A backup began while one block server was being refilled, or was down and later removed. Another's disk was replaced before it had been copied. `backup end` exited with 0, and no restore could be made whole.

**Cause.** It counted the servers that were absent at the end, and took every pinned disk for a whole one.

**Fix.** The backup's record has the most whole copies that any arena lacked at the cut, and that counts against it at the end. So does a missing server that has since been forgotten.

**Test.** `TestABackupRemembersTheCopiesThatItLackedAtItsBeginning` and `backup-end-counts-a-disk-that-was-refilling`.

**Cost.** Format: a field in the backup's record. `backup end` may fail for copies that happen to be whole.
