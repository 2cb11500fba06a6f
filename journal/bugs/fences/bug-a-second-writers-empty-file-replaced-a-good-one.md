# A second writer's empty file replaced a good one

**Found by** an independent test of [the fix for touch](bug-a-touch-vouched-for-a-dead-mounts-file.md).

**How it showed.** A task wrote a file that a dead mount had left, or that a dispatcher kept open. Its mount died, and `mv` put the empty file in place.

**Cause.** The inode named one writer, so a second open was not noted.

**Fix.** It names all that have opened it since its bytes last changed, and a close clears only its own. To note the second at its first write would have made `write` wait for the metadata servers.
Room for only two was tried first: a third displaced the real writer.

**Test.** `killed-mounts-file-replaces-nothing-after-two-openers`, `retried-tasks-file-replaces-nothing`, `killed-workers-file-replaces-nothing-after-mkstemp`, `TestAFileReplacesAnotherOnlyIfItsWriterFinishedOrLives`.

**Cost.** A new list in the inode, of at most the live mounts that have the file open and one that is fenced.
