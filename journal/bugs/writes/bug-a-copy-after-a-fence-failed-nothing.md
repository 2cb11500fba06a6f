# A copy that failed after a fence did not fail its target

**Found by** the recorder, in three runs.

**How it showed.** After an `fsync`, a `sendfile` or `copy_file_range` could not read its source in an outage, and its target replaced a good file. We reproduced that only on a mount that knew of its fence.

**Cause.** The refusal went to the file's present draft, and a fence or an earlier loss leaves it none.

**Fix.** It goes to the draft of each open handle, as that of a write does.

**Test.** `TestACopyThatFailsAtItsSourceAfterAFenceFailsItsTarget`. Case: `copy-that-a-cut-link-refused-fails-its-target`, in which 2 of 6 files had replaced a good one.
