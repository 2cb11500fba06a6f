# A loss counted as heard too soon

**Found by** an independent test of the guard against renames, and by reading it.

**How it showed.** In a long outage, `{ echo new; command -v ls >/dev/null; } >tmp && mv tmp current` left `current` empty. So did a rename on another node after the writer's fence.
A file whose header was lost in silence was put in place, once a later step had been told of its own loss.

**Cause.** A file had one loss, and any error counted as hearing it, even that of a shell's close of a copy. The servers' mark lapsed with any later write, a fenced mount sent none, and a directory's record listed 256 files at most.

**Fix.** Each loss lists the open files whose writes it dropped, and stands until all have had an error (`client/losses.go`). Only an open file's last close counts. The servers keep each loss apart, and refuse a changed file once. A directory's list is a table.
A held mount reports a loss under no epoch, as it does its open files. That changes no name, byte or attribute. It does so only for a writer that goes on without an error, or the logs of tasks that were killed after a fence would hold up their reruns.

A mount that is dead, or still cut off, tells nobody. Only a mark at every create would cover that. It would refuse the empty files of every dead node, and was not built.

**Test.** `client`: `TestOnlyTheLastCloseOfAnOpenFileTellsOfALoss`, `TestAWritersErrorExcusesNoOtherWritersLoss`, `TestAFencedMountReportsTheLossOfAWriterThatGoesOn`, `TestADirectoryIsRefusedForOneIncompleteFileAmongHundreds`.
Cases: `shell-publish-with-a-redirection-keeps-a-version`, `heard-loss-excuses-no-earlier-one`.

**Cost.** One more scan in a directory's rename. If a program's output was lost and its shell kept the descriptor, that file needs `sync FILE` before it can be moved aside.
