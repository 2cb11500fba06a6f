# A mount in a new container suspected no lost lock

**Found by** a run of all the cases, before any release had it.

**How it showed.** A mount was restarted with a fresh `/run`. A job that had lost its lock with the last mount replaced what the lock's next holder had written.

**Cause.** A mount that has to make its directory of notes suspects every file that is open on a dead mount. Only the call that made it was told so, and the notes of losses had come to make that call first.

**Fix.** Every call in that process is told.

**Test.** `lost-lock-bars-writes-after-a-container-restart`.
