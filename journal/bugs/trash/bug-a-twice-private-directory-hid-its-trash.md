# A directory that was twice private hid what was deleted in between

**Found by** a test of [another fix](bug-a-move-upwards-hid-the-trash.md).

**How it showed.** After `chmod 700`, `755`, `700` and `755`, only its owner and root saw a file that was deleted below it while it was open.

**Cause.** `addGuard` joined equal guards, and the time between them.

**Fix.** It joins only those that touch. Beyond 16 guards, the oldest equal ones are still joined, which errs towards hiding.

**Test.** `TestADirectoryThatWasOftenPrivateHidesOnlyWhatWasDeletedThen`.

**Cost.** Such a directory's record is larger, within the same bound.
