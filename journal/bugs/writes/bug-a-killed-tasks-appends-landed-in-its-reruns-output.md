# A killed task's appends landed in its rerun's output

**Found by** a review of the limits that the documents admitted.

**How it showed.** A task that appended was killed while its node could not reach the block servers. Its rerun, on another node,
emptied the file and wrote 5 bytes. The file then grew to 100,005. A rerun that resumed at the file's end fared the same.

**Cause.** The writes of a `close` that was given up are published only if the file has not changed. Appends were let off, since they overwrite nothing.

**Fix.** Appends get the same condition. Alone, that would fail the living writers of a log that many nodes share, whose bytes are in the same draft.
So while the draft has a handle left, the condition is only that the file has not been truncated to nothing, which its record now shows.
The release of the last handle withdraws a commit that has the weaker condition.

**Test.** `internal/client`: `TestWritesWhoseCloseWasGivenUpArePublishedUnlessTheFileHasChanged`, `TestAppendsWhoseCloseWasGivenUpFollowOthersOnlyIfAWriterIsLeft`
and `TestAnAppendThatIsOnItsWayWhenItsLastWriterGoesSparesAResumedTask`. Case: `killed-task-spares-its-rerun`.

**Cost.** A task that is killed in a slow `close` can lose its last, unconfirmed lines of a log that other nodes are writing.
Format: an inode has one more field, `EmptiedAt`, which an older server drops. Protocol: `PublishRequest` has one more, without which an older server applies the stricter condition.
