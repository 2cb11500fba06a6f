# A second writer's empty file replaced a good one

**Found by** an independent test of [the fix for touch](bug-a-touch-vouched-for-a-dead-mounts-file.md).

**How it showed.** A task wrote a file that a dead mount had left, or that a dispatcher kept open. Its mount died, and `mv` put the empty file in place.

**Cause.** The inode named one writer, so a second open was not noted.

**Fix.** It names two, and a close clears only its own. To note the second at its first write would have made `write` wait for the metadata servers.
A third opener displaces one of them, but never the only one that is known to be fenced. The displaced one is noted again only at its next publication, so `killed-mounts-file-replaces-nothing-after-two-openers` fails.

**Test.** `retried-tasks-file-replaces-nothing`, `killed-workers-file-replaces-nothing-after-mkstemp`, `TestAFileReplacesAnotherOnlyIfItsWriterFinishedOrLives`.

**Cost.** A new field in the inode.
