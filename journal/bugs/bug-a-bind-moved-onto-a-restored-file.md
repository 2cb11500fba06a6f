# A bind moved onto a restored file

**Found by** an independent test of binds that follow a rename.

**How it showed.** One node has a bind on `settings`. Another replaces that file, and restores the old one as `settings.old`. The bind moved there, so a save to that name overwrote a local file.

**Cause.** The inode had one name before and one after, which passed for a rename.

**Fix.** A restore marks the inode as one whose new name need not be its old one.

**Test.** The case `bind-stays-off-a-restored-file`.

**Cost.** A bind on a restored file is detached when another node renames that.
