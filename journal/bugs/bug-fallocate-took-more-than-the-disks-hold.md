# fallocate took more than the disks hold

**Found by** an independent test of full disks.

**How it showed.** `fallocate` of 1 TiB succeeded on full disks of 100 MiB.

**Cause.** It only set the size.

**Fix.** A refusal. It gives `ENOSPC` if its length, less what the file has, exceeds the most room that the block servers could have. It [still reserves nothing](open-calls-that-say-more-than-they-do.md).

**Test.** Case: `allocation-beyond-the-disks-is-refused`.

**Cost.** One more request for an allocation of over 1 MiB. As in `df`, the trash does not count as room.
