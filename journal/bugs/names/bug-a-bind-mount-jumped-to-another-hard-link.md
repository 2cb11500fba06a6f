# A bind mount jumped to another hard link

**Found by** an independent test of the mount.

**How it showed.** A node bound a local file over one of two hard links, and another node removed that name. Synced writes to the other name then went to the local file.

**Cause.** The fix that lets a mount follow a renamed file took "the covered name has gone, and the inode has another" for a rename.

**Fix.** The servers record that an inode has lost one name while it had another. A mount follows only a file that has one name, and no such record. A count of links alone would miss `ln a a.bak; mv new a`.

**Test.** `bind-stays-off-another-hard-link`, `TestWhatIsMountedOnAFileFollowsAnotherMountsRename`.

**Cost.** One byte in each inode's record and attributes. What is mounted on a file that has ever had two names is detached when another node renames it.
