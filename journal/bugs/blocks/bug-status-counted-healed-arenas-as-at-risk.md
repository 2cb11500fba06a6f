# For a minute after a restart, `status` counted sound arenas as short of a copy

**Found by** `loaded-cluster-rolls-from-level-1`, in two of its first five runs. It happened under a control leader of each release.

**How it showed.** A block server had restarted and caught up, but `status` said that 10 or 25 arenas were short of a copy, and that no other block server should be stopped. That ended a minute later. A rolling restart waited that minute for one server in about thirty.

**Cause.** A plan counts every arena of a server that is behind. If the server had missed nothing, the same pass recorded that it had caught up, and no pass followed, since none had been planned. The count stood until the routine pass.

**Fix.** The healer makes a pass whenever a server's record changes whether it is behind, in either direction. The count's other inputs, which are whether a server is up and which run it is in, already called for one.

**Test.** `TestNoArenaIsAtRiskOnceAServerThatMissedNothingHasCaughtUp` failed 20 runs of 20 without the fix.
