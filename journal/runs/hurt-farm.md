# A farm that is hurt at its peak

## The questions

These were written before the machines were borrowed.

**A small farm, of 124 cores.** Our farms have never had a trash, quotas or snapshots, and their dead mounts had few files open. With those, and real round trips, does the main job keep its rate?
When the busiest leader dies, a tenth of the nodes die with 200 outputs open each, a block disk is replaced and the power is cut: how soon is what the dead held usable, when are their orphans gone, and when has healing ended?

**The whole farm.** What rate holds for ten minutes now that the leader is faster, with and without listings, and where does the time go? What do the same faults cost there, once the backlogs have been mended?
