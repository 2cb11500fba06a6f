# A path from `trash list` was restored through a newer link

**Found by** an independent test of the trash.

**How it showed.** A deleted directory's name had become a symbolic link. Given the path as listed, with its last slash, `trash restore` restored files in the link's target, and exited with 0.

**Cause.** The slash made the link seem not to be last.

**Fix.** Before a last slash, a link is not followed if the trash has a directory of its name.

**Test.** Case: `listed-path-is-restored-behind-a-new-link`.

**Cost.** None.
