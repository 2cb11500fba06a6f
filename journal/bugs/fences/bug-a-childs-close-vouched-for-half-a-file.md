# A child's close vouched for half a file

**Found by** an independent test of [the fix for half files](bug-a-dead-mounts-half-file-replaced-a-good-one.md).

**How it showed.** `{ printf ne; /bin/true; echo w; } >tmp` lost its mount, and half the file was moved into place.

**Cause.** The child closed its copy of the descriptor, which passed for the writer's close.

**Fix.** No close counts while the process that opened the file is seen to have it open, for a shell also closes a copy at each redirection. One with over 256 descriptors is not searched.

**Test.** `killed-mounts-file-replaces-nothing-after-a-child`, `killed-mounts-flushed-file-replaces-nothing`.

**Cost.** Each close that publishes reads the opener's descriptors in `/proc`, and the last one may take a commit.
