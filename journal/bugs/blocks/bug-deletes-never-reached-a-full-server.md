# Deletes never reached a full metadata server

**Found by** an independent test of the store.

**How it showed.** A nearly full metadata server was stopped while every file was deleted. After its return it never caught up, and every create gave `ENOSPC`.

**Cause.** It refused every snapshot while it was nearly full, and only a snapshot could bring it the deletes.

**Fix.** It takes a snapshot for as long as that is smaller than the state which it replaces, and half of the reserve stays free.

**Test.** `store`: `TestANearlyFullServerTakesASnapshotOnlyIfThatShrinksItsState`. Case: `deletes-reach-a-full-server`.

**Cost.** A snapshot that proves too large is sent in part, for a tenth of the time at most. If every partition's is, the server still needs more room: it drops no state before it has the new.

**Since then** it [can drop the old state first](bug-half-the-deletes-never-reached-a-full-server.md).
