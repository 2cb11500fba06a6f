# A sliver's copy ended a save early

**Found by** an independent test of the fix for overwritten room.

**How it showed.** A node died in a close, after the copy of a sliver and before its last writes. The unfinished file could then replace a good one.

**Cause.** The copy was published as the close's own writes are, which says that the writer has finished.

**Fix.** A copy, of a sliver or of fragments, keeps a save unfinished.

**Test.** Case: `death-beside-a-sliver-replaces-nothing`.

**Cost.** None.
