# An NFS listing failed beside a rename

**Found by** an independent test of gateways.

**How it showed.** 142 of 1,657 listings gave `ENOENT` beside five renames a second.

**Cause.** NFS-Ganesha looks up each name that it lists, and fails the listing if one has gone.

**Fix.** Such a look-up, made through the descriptor that is being read, is shown the file that was listed. A directory gets a node for that reply alone.

**Test.** `nfs-listing-outlasts-a-rename`, `nfs-listing-outlasts-a-directorys-rename`.

**Cost.** None.
