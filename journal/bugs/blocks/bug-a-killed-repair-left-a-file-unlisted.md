# A killed repair left a file with another's bytes unlisted

**Found by** a review of the changes to fault tests.

**How it showed.** A repair gave a file a copy of the piece that it shared with another, and was killed. The next found nothing wrong, and listed no file.

**Cause.** The list of files in doubt was only in fsck's memory, and the cure removes the evidence.

**Fix.** The transaction of such a cure marks the file. Every check lists the marked files, and a repair removes the marks once it has printed its report.

**Test.** `check`: `TestRepairCanBeKilledAfterAnyStep`.

**Cost.** A new call, and a counter for each such file until then. A repair that is killed just after printing has its files listed twice.
