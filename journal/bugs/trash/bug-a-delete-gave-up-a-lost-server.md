# A delete into the trash gave up the server that had the only copy

**Found by** an independent test of the trash.

**How it showed.** One server of a file was down, and the other on an older disk. The file was deleted and restored. `block remove` then forgot the first server without `--force`, and the file gave `EIO`.

**Cause.** A proof excused any file that was deleted after it had been called lost, and so struck the lost server from the arena's record.

**Fix.** A delete excuses nothing while a server that the arena has missed is down, unless that is abandoned. A file that no server had, and that was given up so, is still excused once it is out of the trash again: only the scrubber names it.

**Test.** `TestADeleteGivesUpNoServerThatHasTheOnlyCopyOfATrashedFile`. Case: `file-back-from-the-trash-keeps-its-lost-server`.

**Cost.** The removal, and backups, wait for the server, for `--force`, or for the trash to expire.
