# Healing waited for another partition, and then rested ten times as long

**Found by** seed 30 of the mix `sets`, which failed about one run in four. A model traced it, and wrote the first part of the fix.

**Cause.** The healer's plan took a snapshot of the whole control partition. That waits for every prepared change, even while the change's home has no leader. After a failed pass the healer rested ten times as long as its plan had taken, so an outage of 10 s stopped healing for 100 s.

**Fix.** The plan's snapshot has only the sets of servers and two counters. No rest is longer than the minute for which an idle healer rests. The walk that hands trash policies down had the same wide snapshot, and now takes a narrow one.

**Tests.** `TestAPlanDoesNotWaitForAnotherPartitionsTransaction` and `TestAFailedPassRestsNoLongerThanAnIdleHealer`.
