# A block that withheld a lost lock wrote on

**Found by** an independent test of the bar on lost locks.

**How it showed.** A script that had lost `flock 9` ran `{ cp result db; } 9>&-`, and replaced the next holder's file.

**Cause.** Such a child was spared altogether. It may be part of the script's work or a stranger to it (`exited-locker-bars-nobody`), and nothing in `/proc` tells which.

**Fix.** It is spared only for a call that makes a new name, which can overwrite nobody's work.

**Test.** `lost-lock-bars-a-block-that-withholds-it`, `TestAChildFromWhichALostLockIsWithheldChangesNothingThatExists`.

**Cost.** A stranger that is started so can rename, remove or reopen for writing nothing, not even its own files, until the shell lets go.
