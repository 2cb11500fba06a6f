# A directory's rename waited for an unrelated partition

**Found by** an independent test of outages.

**How it showed.** One unsynced line in a log, in a partition without a majority, hung the rename of a directory in a healthy one, and other renames behind it.

**Cause.** The rename first publishes what its mount has written beneath the directory. To learn what that is, it asked the partition of every file with unpublished writes.

**Fix.** If they have not answered in a second, the mount also lists the directory's tree, and takes the first answer. A search counts only if none of its directories changed meanwhile. To go by a file's last known parents would be wrong, since another node may have moved it.

**Test.** `cases/store/directory-rename-passes-a-stopped-partition`. `TestWhatIsWrittenBeneathADirectoryFollowsOtherMountsMoves` checks that both ways agree.

**Cost.** Such a rename takes a second, and a listing of its tree. A tree that never stops changing still waits.
