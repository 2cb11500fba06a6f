# A restore on standby machines forgot revocations

**Found by** an independent test of restores.

**How it showed.** A backup was restored on standby machines as a drill. A later one was restored there in earnest, without the authority. That exited with 0, and a credential that had been revoked after the backup could mount.

**Cause.** [The refusal](bug-a-restore-on-new-machines-forgot-revocations.md) took the notes from the drill for those of the machines that the backup came from.

**Fix.** A note counts as none if it is of another incarnation than the disk that its server finds. That is a refusal and no cure. So does one that is behind the disk and never saw its backup, as on machines that the farm once left (`former-machines-keep-a-revocation`). By reading, those still pass with copies of stopped servers, which name no backup.

**Test.** Case: `standby-machines-keep-a-revocation`.

**Cost.** To go back to a backup from before the last restore needs the authority, or `--forget-revocations`, on the same machines too.
