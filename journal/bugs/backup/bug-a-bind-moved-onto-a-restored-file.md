# A bind moved onto a restored file

**Found by** an independent test of binds that follow a rename.

**How it showed.** One node has a bind on `settings`. Another replaces that file, and restores the old one as `settings.old`. The bind moved there, so a save to that name overwrote a local file.

**Cause.** The inode had one name before and one after, which passed for a rename.

**Fix.** An inode counts its returns from the trash, and a bind follows no file or directory whose count has risen since the mount last found it.
The first fix marked a restored file for good, and no directory. A second independent test showed both gaps, and a third that the rule missed a directory which had just been renamed.

**Test.** The cases `bind-stays-off-a-restored-file`, `bind-stays-off-a-restored-directory`, `bind-stays-off-a-renamed-and-restored-directory` and `bind-follows-a-restored-files-rename`.

**Cost.** Format and protocol: a field in each inode.
