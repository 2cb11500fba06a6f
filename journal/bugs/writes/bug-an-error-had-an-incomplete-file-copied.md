# An error had an incomplete file copied into place

**Found by** a tester, a model, on real mounts.

**How it showed.** `mv scratch/task show/v001` exited with 0 and published an empty frame, after an outage had dropped its bytes. Python's `shutil.move` into a full quota put half a file over a good one.

**Cause.** `EXDEV`, for a directory that leaves scratch, and `EDQUOT` came before the check for incomplete files. Programs answer those by copying, and the mount bars a copy only after `EIO` or `ENOSPC`.

**Fix.** A rename or a link checks permissions, then completeness, and only then gives `EXDEV`, `EDQUOT` or `EMLINK`. Permissions stay first, since a refusal is recorded, and a stranger must not use it up.

**Test.** `TestAnIncompleteFileIsRefusedBeforeAnErrorAtWhichProgramsCopy`. Cases: `directory-that-leaves-scratch-takes-no-incomplete-file` and `move-into-a-full-quota-keeps-a-version`.

**Cost.** A move that ends in one of those errors first waits for the writers of its files, as one that succeeds does.
