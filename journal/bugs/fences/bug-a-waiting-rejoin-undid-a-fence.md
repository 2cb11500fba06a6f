# A waiting rejoin undid a fence

**Found by** an independent test of [the fix for releases](bug-an-earlier-release-undid-a-fence.md).

**How it showed.** `paddock rejoin` was run on a node that was cut off, or whose mount was paused. A scheduler fenced the node again and reran its task.
When the node came back its mount was let in, and its task replaced the rerun's frame.

**Cause.** A rejoin was dated when it reached the servers, so it counted as later than every fence that had come while it waited.

**Fix.** The command puts the machine's uptime in its request. The leader says how long ago it last fenced the epoch, and the mount refuses a rejoin that is older (`PardonAsOf` in `lease/lease.go`).
Ages are compared, not dates, so the two clocks need not agree. A fence that follows the command's start by less than one round trip could count as before it, until [a later fix](bug-a-slow-link-hid-a-fence-from-a-rejoin.md).
The age of an earlier leader's fence comes from the two servers' dates.

**Test.** `TestARejoinThatWaitsIsOverruledOnlyByALaterFence`, `TestAFenceOverrulesARejoinThatTheMountHadYetToRead`, `model/rejoin.pml`, and `cases/fences/fence-outlasts-a-waiting-rejoin`, also with `HOW=pause` and `GIVE_UP=1`.

**Cost.** One more field in the reply to `Leave`; a leader of the older release sends none, and has the bug. A rejoin during which the lease runs out fails, and must be run again.
