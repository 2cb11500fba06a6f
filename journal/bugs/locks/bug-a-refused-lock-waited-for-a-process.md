# A refused lock waited for a process

**Found by** an independent test of [the fix for open files' locks](bug-an-open-files-lock-outlasted-its-close.md), which caused it.

**How it showed.** Four processes competed for a byte with `F_SETLK`. Ten refusals a second took 100 ms.

**Cause.** If the obstacle had gone when `TryLock` asked what it was, the call waited as for an open file's lock, behind whoever had come next.

**Fix.** It tries once more, without waiting.

**Test.** `internal/client`: `TestARefusalDoesNotWaitForTheNextProcessToHoldALock`. Case: `refused-lock-waits-for-no-process`.

**Cost.** None.
