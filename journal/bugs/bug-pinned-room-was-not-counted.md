# An open backup filled the disks, and raised no alert

**Found by** an independent test of backups.

**How it showed.** Deletes during a backup used up the free room of raw devices, though nothing was written. With under a tenth of the room free, no alert fired.

**Cause.** Compaction copied pieces out of chunks that the pin kept. Pinned bytes were in no metric.

**Fix.** Background compaction waits while an arena's server is pinned. `paddock_block_pinned_bytes` counts in the alert and the dashboard.

**Test.** `TestDeletesDuringABackupStartNoCompaction`. Cases: `open-backup-takes-no-room-while-nothing-is-written`, `pinned-room-raises-an-alert`.

**Cost.** Room that only compaction frees waits for the backup's end, even if it was written since the backup began.
