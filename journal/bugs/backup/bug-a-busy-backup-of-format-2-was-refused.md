# A whole backup of a busy farm of format 2 was refused

**Found by** an independent test of upgrades.

**How it showed.** `restore` called its copies cut short, and advised `--accept-loss`. Nothing was missing.

**Cause.** `rsync` fixes a file's length first, and reads the journal's tail later. The check held that length to records from after the pin.

**Fix.** It goes by the journal up to the pin.

**Test.** `TestAPinnedCopyIsCutShortOnlyIfItLacksPinnedBytes`. Case: `busy-backup-of-the-last-release-restores`.

**Cost.** None.
