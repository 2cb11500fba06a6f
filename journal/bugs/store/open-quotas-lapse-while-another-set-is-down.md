# Quotas lapse in a sound set while another is down

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** A job made over 360 files under a quota of 50. After a busy set had died, `du` hung too.

**Cause,** from reading. `announce` tells the partitions in order, 16 at a time under one deadline, so absent ones take every place. And the roll-up takes a snapshot of its whole partition, which waits for any change that the dead set had prepared there.

**It is open,** and no fix has been tried. Give each partition its own deadline, as `reclaim/absences.go` does for trash policies, and take narrow snapshots.

**Test.** `quota-holds-while-another-set-is-down` and `quota-holds-after-a-busy-set-dies`.
