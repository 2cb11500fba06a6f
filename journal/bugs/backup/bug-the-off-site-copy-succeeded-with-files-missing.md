# The off-site copy succeeded with files missing

**Found by** two testers, both models, with seven cases whose names begin with `off-site-copy-`.

**How it showed.** The copy exited with 0 and lacked files for good, after a restart of the mount, an outage, a failed run or one name in Latin-1.

**Causes.** The script took any failure of a test for "the parent has gone". It reused the snapshot of a failed run, and guessed what the target held from the names of snapshots. Bash read names as UTF-8. Rsync was shown only some names of a linked file.

**Fix.** It is written again in Python. A record beside the target names the snapshot that the target equals, and the paths that an unfinished run may have touched. It is written before any change.
Each run takes its own snapshot. Only `ENOENT` means that a path has gone, and paths are taken from the working directory, so a mount that ends gives errors.

| Where the record might go | Outcome |
|---|---|
| A file in the target | The target would not equal the show. |
| An extended attribute of the target | The same, and not every target has them. |
| Beside the target | Chosen. It could outlive the target, so a run first compares the names and sizes at the top. |

To keep every failed run's snapshot would also have told the next run what was touched. But a vault that is full for a month would then hold thirty snapshots, so the record has the paths instead.

**What a second tester found.** The record was synced and the files were not, so a power cut at the target left empty files for good. And a record beside a mount point stays when its disk is swapped (`off-site-copy-outlasts-a-power-cut-at-its-target`, `off-site-copy-notices-that-its-disk-was-away`).
Every file is now synced, and the record has the inode and birth time of a local target. Rsync shows neither of a remote one, so there the record must be on the same disk, and be put back with it. [A run now checks that it is](bug-the-off-site-copy-missed-a-swapped-remote-disk.md).

**Cost.** A changed file with a name that the diff lacks makes the run compare the attributes of the whole show. A target that has no record is read whole, once.

**Tests.** Those cases, and `off-site-copy-finishes-after-any-failure`, which ends a run after each call of rsync in turn.
