# An earlier release undid a fence

**Found by** an independent test of the core.

**How it showed.** A held mount was paused just after it heard of its release, so `paddock release` failed. A scheduler fenced the node and reran its task.
The mount woke 20 s later and rejoined by itself, and its task replaced the rerun's frame (`cases/fences/fence-outlasts-an-earlier-release`).

**Cause.** A fence of a mount that was fenced already left no trace, and the mount went on with its rejoin for as long as its patience lasted.

**Fix.** Such a fence moves the time in the epoch's record. A release, or the first step of a rejoin, gives the mount a pardon: the time as it then stood.
A join whose pardon is older than the record is refused, and the mount stays held. `paddock fence` then lists the epochs again, in case the join came first.

A rejoin that had yet to reach the servers got its pardon after the fence. That was [fixed later](bug-a-waiting-rejoin-undid-a-fence.md).

**Test.** `internal/lease`: `TestAFenceOverrulesAnEarlierWordToRejoin`.

**Cost.** One new field in a join, and in the replies to `Held` and `Leave`. A leader of the older release ignores them, and has the bug.
