# A read that failed was taken for a damaged store

**Found by** an independent test of the servers.

**How it showed.** The storage under the metadata servers failed reads for a few seconds. Every server set its store aside and carried on empty, so
the filesystem was gone though no disk had lost a byte.

**Cause.** The patrol called any error damage, as did the reading of a Raft log. Damage makes a server start afresh.

**Fix.** An errno is no evidence about a disk's contents, in the patrol, the log, or Pebble's reports. The patrol tries again after a minute, and then
stops the server and leaves its disk alone.

**Test.** `store/disk`: `TestAReadThatFailsIsNotTakenForDamage`. Case: `metadata-outlasts-a-read-error`.

**Cost.** A sector that stays unreadable now stops a metadata server, and an operator must replace the disk. It used to refill itself.
