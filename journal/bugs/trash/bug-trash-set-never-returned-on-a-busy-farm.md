# `trash set` never returned on a busy farm

**Found by** [a small farm at its peak](../../runs/hurt-farm.md), in two runs of two.

**How it showed.** The policy was in force within a minute, but the command waited until the load ended, five minutes later. Meanwhile that mount's creates in the directory took ten times as long.

**Cause.** To learn that no partition is still handing a policy down, the server asks each of them twice. It did so one after another, and each answer took a snapshot of its whole partition. All of that had 2 s, since the caller's kernel has the directory locked, and was then begun again.

**Fix.** The partitions are asked at once, and each waits only for changes to its list of policies. The job that hands policies down now follows the common rule of background jobs, in place of one of its own.

**Siblings.** The other loops over all partitions have no short limit on their time.

**Test.** `TestAPolicySettlesAmongManySlowPartitions`.
