# `paddock slow` showed a user a path in a closed directory

**Found by** a tester, a model, with `slow-shows-no-private-path`.

**Cause.** A call was shown under the first name of its file that the mount knew, which might be a hard link in another user's directory.

**Fix.** Others than root are shown a path only if the file is known to have no other name, in the live tree and in snapshots. Otherwise they see its inode.
A second tester showed that the caller's name may since have gone, with `slow-shows-no-private-path-of-a-withdrawn-file`. So the mount remembers, among the last 4,096 files that it has answered for, which have had several.
