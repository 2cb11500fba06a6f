# ".." did not follow another node's move

**Found by** an independent test of names.

**How it showed.** A shell worked in `wip/shot`, which another node moved to `final/shot`. Six seconds later `>../status` overwrote `wip/status`. Renames were refused for loops that no longer existed. After a second move on this node, a lock of `.` missed a lock by name.

**Cause.** The kernel moves its node only when the new name is looked up, which a process that works in the directory never does. If that look-up was a rename's, whose locks stop the move, the directory got a second node for good.

**Fix.** A directory's attributes carry its parent and name. The kernel asks for them before it goes to "..". If they differ from its tree, a thread of the mount first looks up the new path. If that fails, a call with ".." in its path gets `ESTALE`. A node that a rename's look-up left behind is brought back by the next look-up.

**Test.** `TestADirectoryKeepsItsNodeWhenAnotherMountMovesIt`, and the cases `parent-follows-another-nodes-move`, `moved-directory-takes-its-old-parent` and `directory-lock-outlasts-two-moves-between-parents`.

**Cost.** Two more fields in the protocol's attributes. The first call in a moved directory waits for two questions about each directory above it. `getcwd` makes no request, so it shows the old path until some call has used the directory.
