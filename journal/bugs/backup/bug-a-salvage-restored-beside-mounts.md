# A salvage could restore a filesystem that was in use

**Found by** reading the code.

**How it showed.** It was not reproduced. `meta salvage` on a server that has only its part of a backup goes on to restore that, and did not look for live mounts first.

**Cause.** The check was in the `restore` command, and not in the step that both share.

**Fix.** It is now in that step.

**Test.** `restore-spares-a-filesystem-in-use` covers the shared step, and `salvage-takes-a-copy-from-a-backup` the way to it. `TestASalvageOfACutOffServerRestoresNoBackupBesideMounts` has both: a damaged server is cut off from two that serve a mount.

**Cost.** Such a salvage waits a few seconds longer.
