# The off-site copy missed a swapped remote disk

**Found by** a tester of [the rewritten script](bug-the-off-site-copy-succeeded-with-files-missing.md), who swapped a local disk. The remote half stayed open.

**How it showed.** The remote target was the top of a disk. Another disk was there for one run, and the next run exited with 0 and left the first disk a day behind.

**Cause.** The record lies beside the target, and so on another disk. Rsync shows no inode or birth time by which to tell remote disks apart.

**Fix.** Rsync does leave mount points out of a listing if it is given `--one-file-system` twice. A remote target that is missing from such a listing of its parent is a mount point or a link, and its record is never believed.

**Rejected.** To check a few paths that the last run changed is a guess, since a later change can undo an earlier one. To run `stat` there needs a shell, which an rsync daemon does not give.

**Cost.** Every run to such a target reads every file, and says so. A ZFS dataset or a Btrfs subvolume counts too. Every remote run lists the target's parent.

**What is left.** A bind of another directory of the parent's own filesystem looks like no mount point. The manual says to delete the record then.

**Test.** `off-site-copy-notices-a-swapped-remote-disk`.
