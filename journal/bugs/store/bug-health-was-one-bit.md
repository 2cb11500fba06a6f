# A server's health was one bit

**Found by** a tester, a model, on real processes.

| What happened | Cause | Fix | Case |
|---|---|---|---|
| A closed port on one server stopped the filesystem, and fenced every mount. `0d7faa3` survived it. | Two servers share one connection for their reports, so the one that nobody could call still heard everybody. | A server answers over the other's connection only while its own to that server answers pings. | `server-that-nobody-can-call-gives-way` |
| A hung leader kept the partitions that were due to move. | A change of members came before a handover, and it could not apply that. | Giving way comes first. | `hung-leader-gives-way-during-a-move` |
| A hung leader kept its partitions beside slow servers. | It handed over only to one that was well. | Reports have an ordered ailment, and `successor` picks any server that is better off. | `hung-leader-of-a-slower-set-gives-way` |
| A follower on a lossy link caused 71 elections in 45 s. | Each leader in turn heard fewer servers than another did. | Only missing a *leader* that another hears is a reason to give way. There were then none. | `lossy-follower-unseats-no-leader` |
| A slow server was never refilled. | The log was trimmed as for a hung one. | It is kept for any server that takes entries. | `slow-server-is-refilled-under-load` |
| A hung server held up its own rebuild. | Its snapshots took both places for sending. | It is sent none, and each peer has its own two places. | `hung-server-is-rebuilt-as-soon-as-a-dead-one` |
| A server that heard nobody was never rebuilt. | Its own reports still came. | It counts as down after a second of that. | `server-that-hears-nobody-is-rebuilt` |

**What we got wrong.** At first a server counted as deaf from its first report. One that had just been added then made a drain fail, in `TestALearnerThatLeavesAndRejoinsDuringItsSnapshotCatchesUp`.

**Levels.** The new fields of a report are sent before level 2 is in force. They only choose a leader, and an older server skips them. An older server that says it is unwell is taken for stalled. It names no leaders that it hears, so any server that it hears is taken for one.
We had left that out, and a second tester showed the stall with `cut-between-two-upgraded-leaders-stops-nothing`.

**Cost.** About one ping a second for each pair of servers.

**Tests.** `TestALeaderGivesWayOnlyToOneThatIsBetterOff`, `TestAServerThatNobodyCanCallGivesWay`, `TestAFollowerThatComesAndGoesUnseatsNobody` and `TestAHungLeaderGivesWayToASlowServer`. The simulation's mix `sickness` and the torture's fault `sick` have these faults too.
