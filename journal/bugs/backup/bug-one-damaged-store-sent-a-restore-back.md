# One damaged store sent a restore back to the backup, unasked

**Found by** reading the code, in an independent test of restores.

**How it showed.** By reading: servers crash while a backup is open, their disks go to new machines, and one store does not open. `restore` gave up all that came after the backup, which the others had.

**Cause.** Any store that did not open was taken to show that the copies were of running servers.

**Fix.** Only half of them or more show that. Otherwise those that open are judged by themselves, and `restore` asks for `--to`.

**Test.** `TestOneDamagedStoreMakesNoCrashedDisksGoBackUnasked`.

**Cost.** On new machines, a few more restores of running servers' copies need `--to backup`.
