# `futimens` deadlocked with a rename once the kernel had shed its names

**Found by** `TestVisitorsNeedNoLockOfTheRoot`, which failed once in `make test`. Another package's test drops the machine's caches, which is the likely trigger.

**How it showed.** On a mount without `CAP_DAC_READ_SEARCH`, `futimens` of a mapped file in the top directory gave `EIO` after 10 s.

**Cause.** The call holds the file's lock while a thread of the mount opens the file to write back its pages. If the kernel has forgotten the way, that thread needs the top directory's lock,
which a rename holds while it waits for the file's.

**Fix.** After 3 s the mount has the kernel write back and drop the pages by a notice, which needs neither lock.

**Test.** `internal/mount`: `TestTimesOfAMappedFileAreSetAfterTheKernelHasForgottenTheLobby`.

**Cost.** On most kernels, a mount that is killed while that notice waits for a page that is being read does not end until its connection is aborted.
