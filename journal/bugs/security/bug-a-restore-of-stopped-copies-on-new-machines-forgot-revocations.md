# A restore of stopped servers' copies on new machines forgot revocations

**Found by** an independent test of restores.

**How it showed.** `restore` exited with 0 without the authority, and a credential that had been revoked after the backup could mount.

**Cause.** [The refusal](bug-a-restore-on-new-machines-forgot-revocations.md) knew new machines by their lack of notes. On copies of stopped servers, the servers start, and write notes, before the command asks.

**Fix.** A note says whether it was begun after the filesystem, until a restore has been done. Such a note counts as none. That is a refusal and no cure: such copies cannot be told from disks that were moved, and serve if nobody runs `restore`.

**Test.** `TestServersThatHaveStartedOnNewMachinesStillNeedTheAuthoritysNotes`. Case: `stopped-copies-on-new-machines-keep-a-revocation`.

**Cost.** Once every metadata server's machine has been replaced, the next restore needs the authority, even if its backup is later.
