# A recall asked a thread that had ended

**Found by** a tester, a model.

**How it showed.** A program read an input in one `pread`, and ran short tasks in other threads. In 12 of 112 reads it got an old first byte and a new last one, which the file never had together.

**Cause.** The search for readers asked one busy thread for the process's descriptors. One that had just ended showed none, so the whole process was passed over.

**Fix.** An answer counts only [if its thread outlived the look](../../decisions/three-answers-from-proc.md). A process that gives none counts as a reader.

**Test.** `TestAProcessWhoseThreadsKeepEndingIsNeverSaidToLackAFile`. Case: `whole-read-beside-threads-that-end`.
