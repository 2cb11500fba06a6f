# A draft that had been published hid a later write

**Found by** an independent test of the mount.

**How it showed.** The answer to a publication was lost with its connection. Another node overwrote the bytes and closed. An open on the first node then read its own
older bytes, or got `EIO`. A page that was loaded in that moment stayed stale.

**Cause.** Reads and sizes laid the whole draft over the newest version, though that could have the pieces of a commit already, and later changes on top.

**Fix.** `client/doubt.go`. Once a newer version is learnt while a publication is under way, a read of its bytes waits for its end.
So does a `stat`, or any read, if its pieces reach beyond that version's size.

**Test.** `internal/client`: `TestAPublicationWhoseAnswerIsSlowHidesNoLaterWrite`. Case: `open-sees-an-overwrite-of-its-mounts-write`, also with `MAP=1`.

**Cost.** Such a read or `stat`, of a file that several nodes are writing, can wait for one commit.
