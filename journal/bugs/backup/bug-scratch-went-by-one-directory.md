# Scratch went by one directory and by names

**Found by** testers at `b081fdbd`, with `scratch-with-hard-links-is-not-held`, `directory-moves-within-scratch` and `exclude-covers-a-renamed-directory`.

| How it showed | Cause | Fix |
|---|---|---|
| A snapshot held a file that had two names in scratch. | `Exclude` passed over a file with a name in any other directory. | It asks whether those are scratch. The last of them that the walk reaches marks the file. |
| A rename within scratch gave `EXDEV`. | The target's parent had been moved in, and had no mark. | The rename looks at the ancestors, and marks those below the scratch one. Otherwise they could carry the directory out again, and snapshots would show it as empty. |
| A snapshot held what was written in a directory that had been renamed during `exclude`. | The walk goes by names. | Such a move raises the version of the scratch directories that it stays beneath, and the command walks again until that stands still. A directory does so only until it is marked, so a busy tree comes to rest. |

**Siblings.** A file could pass the walk in the same way, so a rename into a scratch directory now marks it.

**What is left.** A later `exclude` goes by names through directories that are marked already. If one of those is renamed past it, what was moved into that one since the last run keeps its bytes held until the next.

**Tests.** `TestAFileThatIsLinkedOnlyWithinScratchIsExcluded`, `TestADirectoryMovesIntoOneThatWasMovedIntoScratch` and `TestExcludeCoversWhatIsRenamedPastItsWalk`.
