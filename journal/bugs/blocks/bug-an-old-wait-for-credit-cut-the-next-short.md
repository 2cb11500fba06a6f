# An old wait for credit cut the next one short

**Found by** an independent reading of the code.

**How it showed.** A writer was refused on full disks. Minutes later another got `ENOSPC` at once, though credit was out that had never been asked for.

**Cause.** Only the lending of an arena began the wait afresh, and credit also grows without that.

**Fix.** It also begins afresh once nobody has waited for as long as it lasts.

**Test.** `arena`: `TestAWriterWaitsForCreditOnlyWhileItMayReturn`.

**Cost.** While credit cannot return, each write that follows such a lull waits again.
