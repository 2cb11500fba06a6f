# An open backup filled the disks, and raised no alert

**Found by** an independent test of backups.

**How it showed.** Deletes during a backup used up the free room of raw devices, though nothing was written. With under a tenth of the room free, no alert fired.

**Cause.** Compaction copied pieces out of chunks that the pin kept. Pinned bytes were in no metric.

**Fix.** Background compaction passes over the pinned start of an arena, and returns to it after the backup. A first fix waited for any pin on the server, and an independent test found that scratch then kept its room (`TestWhatABackupDoesNotPinIsCompacted`, `scratch-gives-its-room-back-during-a-backup`). `paddock_block_pinned_bytes` counts in the alert and the dashboard.

**Test.** `TestDeletesDuringABackupStartNoCompaction`. Cases: `open-backup-takes-no-room-while-nothing-is-written`, `pinned-room-raises-an-alert`.

**Cost.** One more call to each copy of an arena that is compacted, and a new last field in its reply.
