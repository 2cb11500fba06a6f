# A write to the log stopped the tests' clock

**Found by** `TestTransactionsAreStrictlySerializableUnderFaults`, in CI.

**How it showed.** The test hung until its 15 minutes were over.

**Cause.** Writers take turns before they enter Pebble, since a goroutine that waits for Pebble's mutex stops virtual time. Three writes of one key, for marks and witnesses, went round that queue. One came while a commit held the mutex to change journals, and slept in a slow sync. On a real clock it would only have waited.

**Fix.** `Database.Set` takes its turn as commits do. Like them, it now fails the disk on an error, and writes nothing to one that has failed.

**Test.** `internal/store/disk`: `TestASetWaitsItsTurnBehindACommitThatChangesJournals` hangs on the same mutex without the fix.

**Cost.** None.
