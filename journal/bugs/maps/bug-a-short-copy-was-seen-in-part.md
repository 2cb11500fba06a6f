# A short copy was seen in part

**Found by** an independent record of calls, once, in a load that also had maps. The record was not kept.

**What was tried.** One thread sent 600,000 stamped bytes at a time with `sendfile`. Another node read them in a loop, and what it saw was compared with each call's count. Two more threads used the file on the copier's node.

| The copy | Beside it | Copies | Short | Seen in part |
|---|---|---|---|---|
| Plain | Syncs, writes, closes, seeks, `fchmod`, opens, signals, appends, other copies, and reads and stores through a map | 5,267 | 2,376 | 0 |
| `O_DSYNC` | The same, without the appends and the map | 457 | 457 | 0 |
| `O_DSYNC` | Reads through a map, every few milliseconds | 380 | 378 | 185 |

**Cause** of those 185: what is left of [a synced copy beside a reader](../reads/bug-a-synced-copy-beside-a-reader-went-in-steps.md). A step is taken because the map has loaded its pages again, and a later one is refused.
So the count is short, and covers two publications. `cases/maps/synced-copy-beside-a-busy-map-is-whole` shows it. That the first sighting was this is likely, and not proved.

One other way is known only from the code. A read of pages that waits for an append ends a copy whose thread sleeps on a lock. If that verdict is acted on in the microseconds between `isOfEndedCopy` and `beginPart`
of the next step, the step is taken though the earlier ones are cut. The loads with appends were aimed at that, and did not meet it.

**Since fixed.** The cases above hold now that pages are kept only under [delegations](../../../docs/delegations.md). Which change cured each was not traced.
