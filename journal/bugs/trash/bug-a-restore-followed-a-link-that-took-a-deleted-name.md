# `trash restore` followed a link that had taken a deleted directory's name

**Found by** an independent test of the trash.

**How it showed.** A shot was removed and made again, with its textures as a link to a library. A restore of the textures brought back a tree of the library's, and exited with 0.

**Cause.** The change that follows links (d43e3c23) looked for the name in the live parent's trash only, and not in the deleted directories that had had its path.

**Fix.** It asks the walk that `list` and `restore` use.

**Test.** Case: `restore-follows-no-link-that-took-a-deleted-name`.

**Cost.** A path that ends in a link takes one more request for each directory above it.
