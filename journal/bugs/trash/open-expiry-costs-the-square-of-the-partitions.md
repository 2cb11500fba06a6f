# The trash's expiry costs the square of the partitions

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** With 256 partitions the servers used several times their usual processor time, and with 1,024 the filesystem stopped, in one run.

**Cause,** from reading. Each partition's expiry makes transactions for every other, each second.

**It is open,** and no fix has been tried. Ask only the partitions that have something due.

**Test.** `expiry-is-cheap-among-many-partitions`.
