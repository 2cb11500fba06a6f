# The trash gave users files that they could never reach

**Found by** an independent test of the trash.

**How it showed.** A file was deleted inside a private home, and its directory then published. A colleague restored and read it. An old hard link opened a file that had since been written in private, and a stranger's restore of a link cleared a live program's setuid bit.

**Cause.** An entry recorded only its own directory's permissions. That it had been the file's last name was believed after another had been restored.

**Fix.** A directory that is moved or given other permissions remembers those that have guarded it, with their times (`namespace/trash_guards.go`). Reading the ancestors at each delete would have cost a trip for each level,
and hiding all that is older than a move would have locked a crew out of its own trash. A restore marks the entry of the file's last name, and is refused if it would change a live file's mode.

A moved directory with no policy takes only its old parent's guards, so that a filesystem without a trash reads nothing more. That misses a private grandparent if the policy begins further down.

**Test.** `TestWhatWasDeletedOutOfAUsersReachStaysSo`, `TestAnOldLinkNeitherOpensNorChangesAFileThatHasLivedOn`. Cases: `published-directory-keeps-its-trash-private`, `old-link-opens-no-file-that-became-private`.

**Cost.** Up to 16 guards in a directory's record. Moving a directory under a policy, and listing or restoring another user's file, read the directories above, and so need their partitions. Moves before the upgrade left no guards.
