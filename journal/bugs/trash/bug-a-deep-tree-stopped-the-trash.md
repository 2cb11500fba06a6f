# A very deep tree stopped the trash's commands

**Found by** an independent test of the trash.

**How it showed.** One tree deeper than `PATH_MAX` made `trash list` fail for every directory above it, and could not be restored.

**Cause.** The commands gave the kernel whole paths.

**Fix.** They open a long path in steps. The way into a deleted tree must fit in one `ioctl`, so beyond that `list` shows all the rest, and exits with 1.

**Test.** Case: `trash-serves-a-very-deep-tree`.

**Cost.** Paths of over 2,048 bytes need `/proc`.
