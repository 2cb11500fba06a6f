# fsck made lost+found without a trash, and gave deleted files no path

**Found by** an independent test of the trash.

**How it showed.** Files that were removed from `/lost+found` were gone, under a policy on the top directory. A damaged file in the trash was named only by its number.

**Cause.** fsck gave names by a rule of its own, and followed only live links.

**Fix.** Its cures hand the policy down by the namespace's rule, and its paths follow trash links.

**Test.** `TestFsckKeepsAFileWhoseTrashEntryOrLinkIsLost`. Cases: `lost-and-found-has-the-trash-of-the-top`, `damaged-file-in-the-trash-is-named`.

**Cost.** None.
