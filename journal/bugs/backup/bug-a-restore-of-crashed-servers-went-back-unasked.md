# A restore of crashed servers went back unasked

**Found by** an independent test of backups.

**How it showed.** A backup was forgotten, the power failed, and the disks were copied. A plain restore gave up the later files.

**Cause.** Only a clean stop left a sign that the disks were whole.

**Fix.** The restore asks unless the notes say that the servers ran from `begin` to `end`. Without notes, it asks if the stores all open, are of one moment, and their logs show a later change by a user.

**Test.** `copy-after-a-power-cut-keeps-later-files`, `TestCopiesOfCrashedServersOnNewMachinesNeitherServeNorGoBackUnasked`.

**Cost.** Some copies of running servers now need `--to backup`.
