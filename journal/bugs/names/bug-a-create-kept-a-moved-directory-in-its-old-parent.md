# A create kept a moved directory in its old parent

**Found by** an independent test of the fix for `..`.

**How it showed.** Beside tasks that saved by renames, a link to `../status` led to the old parent after 3 of 59 moves.

**Cause.** A create's check waited for the move while it held the directory's lock. A rename waited for that with the lock that the move needs. After a second, a `..` in a link went on unseen.

**Fix.** Only steps along a path, `chdir` and `stat` wait for the move. A link that was just looked up counts as part of the path.

**Test.** `parent-follows-a-move-beside-renames`.

**Cost.** None.
