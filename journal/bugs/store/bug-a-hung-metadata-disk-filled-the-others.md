# A hung metadata disk filled the sound ones

**Found by** an independent test of the servers.

**How it showed.** A leader's log grew to 123 MiB with `--memory 32MiB`, and every create gave `ENOSPC`, even after the hung disk had recovered.

**Cause.** A leader keeps up to sixteen times its share of log for a follower that is catching up, and took any that reported for one, whatever room it had.
And Pebble frees truncated entries only as more are written, which on a full disk none are.

**Fix.** The first try (`218c8882`) kept no log for a follower that says it is unwell. The case still failed: the disk filled in the second that this takes.
The second compacted the log once room was short, which copied entries that were still wanted, and took the last of the disk.
Now a leader keeps only as much as its spare room allows, except for a snapshot to a server that is well. Once room is short it compacts the log, if it has measured that what is left fits.

**Test.** `store`: `TestNoLogIsKeptForAFollowerWhoseDiskHangs`, `TestALogGivesBackItsRoomOnADiskThatIsFilling`. Case: `hung-metadata-disk-fills-no-other`.

**Cost.** A follower that was unwell for longer than the log lasts needs a snapshot, and so does one that falls as far behind a leader with little room.
