# A farm that is hurt at its peak

## The questions

These were written before the machines were borrowed.

**A small farm, of 124 cores.** Our farms have never had a trash, quotas or snapshots, and their dead mounts had few files open. With those, and real round trips, does the main job keep its rate?
When the busiest leader dies, a tenth of the nodes die with 200 outputs open each, a block disk is replaced and the power is cut: how soon is what the dead held usable, when are their orphans gone, and when has healing ended?

**The whole farm.** What rate holds for ten minutes now that the leader is faster, with and without listings, and where does the time go? What do the same faults cost there, once the backlogs have been mended?

## The small farm

It had ten metadata servers of 4 cores in two sets, with 16 partitions, five block servers of 4, and 80 mounts on eight render nodes of 8. It ran `da45a878`, before the backlogs were mended, and cost 31 core-hours.
Flat out the main job made 4,790 files a second. `compare/farm-hurt` then offered 3,600, with a trash of 5 s and quotas. Hosts stole up to 20% of a machine's time. This is one run.

| | |
|---|---|
| With the trash and the quotas, and no fault | About 3,450 files a second, so that three render nodes fell behind for good. A file took 4.4 commits, and a commit 18 ms. |
| The busiest leader is killed | The worst second had 2,044 files. |
| Eight more mounts die, with 200 outputs open each | Their lock was free after 10.7 s. |
| A block server gets an empty disk | Healing ended after 16 s at most. |
| Every server loses power for 9 s | Writes stood for 12 s, and healing ended about 25 s after the servers were back. |
| Errors; wrong answers; what `fsck --verify-data` found | 0; 0; nothing, among 2,056,526 files |

- **`trash set` on the busiest directory did not return until the load had ended.** [That is mended.](../bugs/trash/bug-trash-set-never-returned-on-a-busy-farm.md) The script waited for it, so this run had no snapshots.
- **We could not time the orphans.** Sweeps discarded about 5 MB a second all along, which hid the 64 MiB of the dead.
