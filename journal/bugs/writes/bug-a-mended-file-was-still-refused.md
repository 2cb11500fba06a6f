# A file that had been mended as the manual says was still refused

**Found by** a tester, a model, on real mounts.

**How it showed.** A rerun gave a dead writer's file its length, and wrote every byte. Its first rename gave `EIO`. With 100 tiles in a shuffled order, every rename did.

**Cause.** An intent whose writer had not heard owed one refusal even after its last byte was replaced, though one that is emptied owes none.
And the servers followed 16 gaps, and took a publication's pieces in the order of writing.

**Fix.** An intent goes with its last missing byte. A publication's pieces are joined first, and a file may have 1,024 gaps (`fs/namespace/intent_missing.go`).

**Test.** `TestARerunInPlaceIsRefusedNoName` and `TestCutsLeaveEveryByteThatTheyDoNotCover`. Case: `rerun-in-place-makes-a-file-complete`, also with `TILES=1`.

**Cost.** The record of such a file grows by up to 19 KB while it is being mended.

**What is left.** A rerun that skips the bytes which are right already, as `rsync --inplace` does, must still move a copy.
