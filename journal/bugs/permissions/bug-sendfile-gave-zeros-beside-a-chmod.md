# A sendfile gave zeros beside a synced append and a chmod

**Found by** an independent test of the mount.

**How it showed.** Two nodes appended to a log, one with `O_DSYNC`. On that one a process called `fchmod` over and over, and others sent the log's tail. On an overloaded machine one of them got zeros for a record. The log itself was sound.

**Cause.** Inferred, and not traced. A reply to a `chmod` that raises the size [makes the kernel clear those bytes](../maps/bug-a-chmod-cleared-another-nodes-append.md). The reply was kept to sizes that the kernel had been offered,
but an offer can still be on its way, or have been ignored because a write overtook it.

**Fix.** `raiseToReply` in `mount/changes.go`. Once the reply's size is settled, a visitor offers it until the kernel is seen to hold it. At a load of over 400 the case had failed four times in four, within a minute each, and then held for its whole length.

**What is left.** The visitor gives up after eight tries, in about half a second. The reply to a `link` is as before.

**Test.** `TestTheKernelHoldsTheSizeOfAChmodsReplyBeforeItIsSent`, and `cases/permissions/sendfile-gives-no-zeros-beside-a-chmod`, which needs an overloaded machine to show anything.

**Cost.** A change to a file that is open for reading, and has just grown, can take a further visit.
