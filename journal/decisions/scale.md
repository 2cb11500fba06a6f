# Going to separate machines

[runs/farm.md](../runs/farm.md) has the results. This is what we learnt on the way.

**On one machine the cost is CPU. On many it is round trips.** With 96 mounts on separate machines, at a rate that left every CPU idle more than half the time, the slowest
1% took 71 ms. A look-up cost two round trips, because the leader asked its peers whether it still led, and caches filled slowly, because a name had to be
missed twice. Changing both gave 38 ms ([caching.md](caching.md)). The first change makes reads rest on the rate of clocks, as the cache already did, and adds 100 ms to
every election. `--no-cache` turns both off.

**Nothing broke at 800 mounts.** We expected trouble from renewals, from 24,000 watches, and from 800 mounts taking arenas at once, and saw none.

**Caches take a minute to fill.** A mount that makes 25 files a second meets its rarer inputs slowly. The slowest 1% was 72 ms after 25 s, and mostly between 33 and 45 after three minutes.
Job start from cold misses its target for the same reason: 180 look-ups in turn, each a round trip. We have since fetched a directory's entries together ([shelves.md](shelves.md)).

**40,000 a second was too close to the edge.** The farm can do 43,000, so it takes long to recover from any delay, and each wait counts from when the file was due.
We did not shorten the chain of round trips further. The look-ups before a create, a rename and an unlink are three of the ten, and tell the kernel nothing that
the change itself will not check again. But FUSE does not say what a look-up is for, and a guess that is wrong is a wrong answer. We [found a way](look-ups.md) later.

**Many short tortures beat one long one.** Forty machines gave hours of faults in minutes. They met bugs that no short run on one machine had ([bugs.md](../bugs/before-f7c9a75.md)).

## The second cluster

**The run that fell behind had a cause.** With more servers, 40,000 a second gave only 21,000, and every machine was half idle. One server took 220 ms for a create where the rest took 4 to 18. It had
over a thousand goroutines waiting for one leader's mutex, and a sixth of its CPU in comparing scans with recent writes. Freeing a deleted file scans its extents, and each scan was compared with
every write since it began. A slow leader makes that more writes, so it fed itself. Writes are now chained by the first bytes of their keys (`b38d28d`), and the same cluster then held 40,000 for
ten minutes. We suppose that the first cluster's bad runs were the same, and we had blamed the network. One machine never showed it, since no partition there was as busy.

**More machines did not shorten the tail.** We had guessed that 70% more would bring 40,000 within 50 ms. But the busiest directory is still one leader, and the more
machines a run has, the more surely one of them is on a busy host. Placing leaders by their load is what we would try next, and then the [lazy third replica](commits.md#what-lost).

**We nearly took a slow day for a regression.** 20,000 a second took 105 ms where it had taken 49. Run side by side on the same machines, the newer code was a quarter faster.

**Small disks made their own failure.** See [runs/farm.md](../runs/farm.md#when-servers-fail). The run should have had less load, or the failures one at a time.
