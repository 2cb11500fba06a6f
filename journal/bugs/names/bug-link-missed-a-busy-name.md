# A link said that a busy name was missing

**Found by** an independent test of the mount.

**How it showed.** While other nodes kept renaming new files over a name, half of all calls of `link` on it gave `ENOENT` (`cases/names/busy-name-gives-no-false-error`).

**Cause.** The kernel asks to link the file that it looked up, and looks again only once if that has lost its name.

**Fix.** The mount itself looks the source's name up again, and links what is there, if `/proc` shows that the call means that name and not a descriptor.

**Test.** `mount`: `TestLinkSucceedsWhileItsSourceKeepsBeingReplaced`.

**Cost.** A `stat` of a file that has no name reads `/proc`.
