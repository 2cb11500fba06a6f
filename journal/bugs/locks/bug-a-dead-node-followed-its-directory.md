# A dead node followed its directory

**Found by** an independent test of [the fix that keeps a moved directory's node](../names/bug-moved-directories-got-new-nodes.md), which caused it.

**How it showed.** Another node swapped a full directory with an empty one just as this one removed that name. From then on the full one listed as empty here under its new name, and its files were missing.

**Cause.** The kernel marks as dead whichever node its look-up found. The mount had already taken that node to be on its way elsewhere, so it did not note its death, and then gave it for the new name.

**Fix.** `bury` in `mount/nodes.go` counts as dead every node that was last at the place and is not known to have left.
Its first form did so for a rename to a free name too, which a second independent test found (`directory-lock-outlasts-a-reused-name`).

**Test.** `TestANodeThatAnRmdirMayHaveKilledIsNotGivenAgain`, and the case `swapped-directory-outlasts-an-rmdir`.

**Cost.** A directory that another node has moved gets a second node if its old name is reused and removed here first, so its `flock` [may then not exclude](../names/open-moved-directories-get-new-nodes.md).
