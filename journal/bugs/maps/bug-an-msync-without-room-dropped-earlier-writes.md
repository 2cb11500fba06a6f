# An `msync` without room dropped earlier writes

**Found by** an independent test of the latest fixes.

**How it showed.** A program wrote 5 MB, and synced a map of the same file that had no room. The writes were dropped too, with `ENOSPC`.

**Cause.** They are published before such pages are taken, but the last still counted as under way.

**Fix.** The mount asks whether it has returned. It cannot for an untraced caller, so `writes-beside-a-map-outlast-full-disks-without-ptrace` still fails.

**Test.** `writes-outlast-a-sync-of-a-map-on-full-disks`.

**Cost.** None.
