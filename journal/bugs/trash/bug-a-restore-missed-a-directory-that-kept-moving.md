# A restore missed a directory that kept moving

**Found by** us, as what was left of [an earlier fix](bug-walks-missed-a-renamed-directory.md). It was a known issue.

**How it showed.** `trash restore` exited with 0, and left the files of a directory in the trash, if that was renamed past both of its walks.

**Cause.** No number of walks by name is enough, and nothing told the command whether a walk had been disturbed. A directory's mtime cannot, since every file that is made there moves it.

**Fix.** Each directory counts the renames that take a subdirectory from its name there, with a blind addition. After its first walk, the restore takes a census through open directories, and reads each count after it has listed and opened the subdirectories.
A census in which no count has changed since before it began has met every directory that was there then. The restore owes a fill to those and no others, so it ends beside a job that makes directories. After six censuses without that, it names the directories whose counts keep changing, and exits with 1.
Under a policy, the rename of a directory that has neither trash nor subdirectories is not counted, so tasks that publish a directory of frames disturb nothing. A directory that has a count raises its parent's when it is renamed or removed, since the census may never read its own.

**Rejected.** To walk again while any mtime has changed never ends in a busy show, and to stop after a few such walks is a guess.

**Siblings.** A restore also exited with 0 if its own target was renamed halfway, or if a directory was away from its path just while its trash was listed. Both are noticed now.

**What is left.** The counts need level 2. `trash list` and `trash purge` still make one walk. A purge names a directory that has gone from its name, but not one that has moved to where the purge has been.

**Tests.** `TestARestoreFindsADirectoryThatIsRenamedPastItsWalksOrSaysSo`, `TestADirectoryCountsTheRenamesThatCouldHideTrashFromAWalk`, and the case `restore-names-a-directory-that-keeps-moving`. Before the fix, 2 of its 20 restores exited with 0 and left the frame. With it none did, and about half say that they may be incomplete.
