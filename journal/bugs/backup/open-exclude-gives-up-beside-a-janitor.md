# Open: `snapshot exclude` gives up beside a janitor

**Found by** a tester, with `exclude-ends-beside-a-janitor`.

**How it shows.** Directories keep being thrown into scratch, and renamed there. The command exits with 1, and says that snapshots may hold their files. `b081fdbd` exited with 0, whatever it had missed.

**Cause.** A directory without the mark [can be renamed past the walk](bug-scratch-went-by-one-directory.md), so each such move calls for another walk. Nothing stored tells a directory that was there at the start from one that came later.

| What we considered | Why not |
|---|---|
| Exit with 0 after the last walk | It may have missed the very directories for which it was run. |
| Tell newcomers by their times | A directory's times also change with its entries, and come from several clocks. |
| Walk again only where a version has risen | A marked directory could carry an unmarked one to a place that is skipped. A janitor's large directory would still be listed each time. |

**The fix to try.** Number the runs in the top directory, and store the latest number in each directory that comes in. Only the move of one that is older than the present run then calls for a walk. That is two new fields of the inode's record, in a new level.
