# A busy leader blamed its disk, and gave up its leads

**Found by** a developer, when `overload-holds-no-election` failed three times in three with more processors than cores.

**How it showed.** With no fault, the busiest server logged "its disk takes 52ms to sync", and handed over its partitions. The other servers used the same disk.

**Cause.** The time of a sync includes its goroutines' waits in the runtime's queue, which is long on an overloaded server. The check of stalls excuses the busiest server, and the check of syncs did not.

**Fix.** The meter measures the wait in that queue, and takes four such waits from the time of a sync. A server whose disk is slow has a short queue, and is still found.

**Test.** `speed`: `TestAServerWithTooMuchToDoDoesNotBlameItsDisk`. With the fix, the case held in six runs of six with spare processors for every server, and in two of two as it landed.

**Left.** Before the fix, and without spare processors, the case failed in two runs of six on busy hosts. In the one whose log was kept, the server said that its process waited for the machine. This fix does not touch that check. The build from before this work held in two runs of two on a quieter host, so it is not known whether that failure is new.
