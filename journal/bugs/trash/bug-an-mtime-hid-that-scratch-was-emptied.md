# `trash restore` kept quiet about a scratch directory that `rsync` had emptied

**Found by** an independent test of the trash.

**How it showed.** `rsync -a --delete` emptied a directory under `--keep 0`, and its show was removed. The restore exited with 0, with half of the files.

**Cause.** The removal tells when a directory was emptied by the key that also serves as its mtime. Setting the mtime deletes that key.

**Fix.** With the trash off, the time moves into the directory's record. A directory whose trash is turned on before its removal is still not named: all that it had since then comes back.

**Test.** `TestSettingAnMtimeHidesNoEmptyingWithTheTrashOff`. Case: `restore-names-what-no-policy-kept-after-rsync`.

**Cost.** The record of such a directory grows by some 30 bytes.
