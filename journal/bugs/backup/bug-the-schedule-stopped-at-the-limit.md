# The schedule of snapshots stopped at the limit

**Found by** a tester at `b081fdbd`, with `schedule-goes-on-at-the-limit`.

**How it showed.** With 1,000 snapshots the schedule took no more, and `status` said that all was well.

**Cause.** It expires one only after it has taken one, and the limit refused that.

**Fix.** The limit binds only those that are taken by hand. The schedule has its own, of 900. To allow it just one more would have stopped it again whenever it had yet to reach `--keep`. Any other failure of the schedule is named by `status`.

**Sibling.** The new test found that `snapshot list` never ended beside a quick schedule. It made a round trip for each snapshot's counter, and started again if the list had changed meanwhile. It now reads a partition's counters in one scan that compares nothing.

**Test.** `TestTheScheduleGoesOnWhenTheListIsFull`.
