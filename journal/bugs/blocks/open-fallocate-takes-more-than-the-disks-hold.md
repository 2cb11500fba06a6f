# fallocate takes more than the disks hold

**Closed in format 6,** by [reservations](../../decisions/reservations.md).

**Found by** an independent test of full disks.

**How it shows.** `fallocate` of 1 TiB succeeds on full disks of 100 MiB.

**Cause.** It only sets the size, and [reserves nothing](open-calls-that-say-more-than-they-do.md).

**Attempt.** 895850d3 gave `ENOSPC` if the length exceeded the free room. The commit that added this file undid it, since it was worse than the bug.
The trash, and for 2.6 s a deleted file, counted as used. A refusal puts no pressure on the trash, so a task whose bytes would have fitted was refused for as long as the trash was kept.

**Test.** `allocation-beyond-the-disks-is-refused` fails. `allocation-fits-beside-the-trash` failed with the attempt.
