# A hung metadata disk filled the sound ones

**Found by** an independent test of the servers.

**How it showed.** A leader's log grew to 123 MiB with `--memory 32MiB`, and every create gave `ENOSPC`, even after the hung disk had recovered.

**Cause.** A leader keeps up to sixteen times its share of log for a follower that is catching up, and took any that reported for one.

**Fix.** It keeps none for a follower that says it is unwell. A follower that is well, but slow, can still make it keep that much.

**Test.** `store`: `TestNoLogIsKeptForAFollowerWhoseDiskHangs`. Case: `hung-metadata-disk-fills-no-other`.

**Cost.** A follower that was unwell for longer than the log lasts needs a snapshot.
