# Thousands of reservations near a limit gave `EIO`

**Found by** a tester of [the fix that keeps reservations within a quota](bug-reservations-passed-a-quota.md). `b081fdbd` does not have it.

**How it showed.** 2,048 tasks each reserved 1 MiB in a quota with room for 1,000 such files. Three calls a second were granted, and 1,753 gave `EIO` after two minutes.

**Cause.** Each call of over a 1,024th of what was left compared the quota's total, so all took turns, at several commits each. Many took their turn only to find that the block servers had yet to keep their room.

**Fix.** Reservations already take turns within each partition, by comparing its reserved bytes. So a total that is read after that counter lacks at most one reservation of each other partition, however many tasks there are.
A call now reads the total there without comparing it, and compares only if it wants over a 256th of what is left, or one share for each partition if that is less. It does both after the check of kept room, and reads one counter where it read three.

| | Before | After |
|---|---|---|
| Those tasks, on three shared cores with round trips of 2 ms, one run each | 3 a second, and 1,753 `EIO` | 24 a second, no `EIO`, and waits of up to 46 s |
| 256 simulated tasks on 16 partitions, with room for 3,000 files | 3.0 s | 3.0 s |
| With room for 900 | 10.7 s | 3.4 s |
| With room for 200 | 8.9 s | 7.4 s |

**What is left.** The last 256 still take turns, as `preallocating-tasks-keep-their-rate` shows. With room for 200 files the 2,048 tasks made 14 a second, and waited up to 70 s. A call that takes none can commit after a far larger one has taken all that was left, so the quota can be passed by a 256th of that for each partition, where it was a 1,024th for each.
A counter whose additions the store checks against a bound would end both, and needs a new kind of change in the commit protocol.

**Tests.** `TestManyReservationsNearALimitNeitherTakeTurnsNorPassIt`, and `preallocating-farm-gets-no-eio-near-its-quota`.
