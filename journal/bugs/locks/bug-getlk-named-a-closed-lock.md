# F_GETLK named a closed file's lock

**Found by** an independent test of [the fix for an open file's lock](bug-an-open-files-lock-outlasted-its-close.md).

**How it showed.** A file with an `F_OFD_SETLK` lock was closed, and another process had a lock on other bytes. An `F_GETLK` of both ranges reported the closed lock.

**Cause.** `TestLock` waits 100 ms for the range to come free. The other lock kept it from that, and the call then gave the answer from before its wait.

**Fix.** It asks again.

**Test.** `TestAClosedFilesLockIsNotReportedBesideOneThatStays`, and `cases/locks/getlk-names-no-closed-lock`.

**Cost.** An `F_GETLK` whose wait runs out makes one more call.
