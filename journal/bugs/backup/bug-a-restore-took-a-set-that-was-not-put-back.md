# A restore took a whole set that had not been put back

**Found by** a tester, a model, with real servers.

**How it showed.** Copies were put back on all but one set. The restore exited with 0, and the repair named none of the 80 files that were still gone.

**Cause.** Only a server with a seat could show that another was not put back. What another set had overheard only made the restore uneven.

**Fix.** A server that serves on its disk, and has overheard more of another than that one's disk has, refuses the restore. `--keep-later-sets` says that it is meant.

**Test.** `restore-refuses-a-set-that-was-not-put-back`, `TestARestoreRefusesASetThatWasNotPutBack`.

**Cost.** The manual's way to accept one set that has gone back now needs the flag.

**Considered.** To tell the slip from the intent by whether the block servers went back too. They keep no mark of their own, and are told the later marks as soon as they start, so that would be a guess.
