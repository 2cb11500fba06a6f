# A new parent hid a shot's trash from its crew

**Found by** an independent test of the fix for directories that are opened.

**How it showed.** A shot was moved into a directory that `cp -a` had made. An artist could no longer restore what she had deleted in it.

**Cause.** That directory had been private for a moment, and its old permissions guarded entries from before they came below it.

**Fix.** A directory notes when it was moved. Those above it guard only what was deleted since.

**Test.** `TestADirectoryGuardsNothingFromBeforeItCameBelow`. Case: `new-parent-hides-no-trash`.

**Cost.** One more field in the record of a directory that has been moved.
