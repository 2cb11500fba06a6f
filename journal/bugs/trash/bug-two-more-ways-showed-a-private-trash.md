# Two more ways showed a private trash

**Found by** an independent test of the trash's permissions.

**How it showed.** A file was deleted behind a 0700 directory. Another user restored it after a tree above it, with no policy of its own, was moved out; or after being given its directory, and changing the ACL 20 times.

**Cause.** A move read the permissions above it only if the moved directory had a policy. And beyond 16 old permissions, two were merged into one that admitted the present owner.

**Fix.** A move reads them for any directory with subdirectories. Marking the ancestors of each policy would be cheaper, but policies of format 2 have no such marks. A merge admits only an owner whom both did.

**Test.** `TestATreeWithoutAPolicyGuardsTheTrashBelowIt`, `TestWhatWasDeletedOutOfAUsersReachStaysSo`. Cases: `published-tree-keeps-a-deeper-trash-private`, `chmods-open-no-private-trash`.

**Cost.** Moving a directory with subdirectories to another parent reads, and waits for, the partitions above its old place, even with no trash.
