# The whole farm

## The questions

These were written before the machines were borrowed.

**A rehearsal, on 70 machines.** Fixed sets have never run on separate machines, and 800 mounts starve each other on one. With four sets, ten block servers and 800 mounts on 40 render nodes:
what limits the rate, and does anything that all mounts share give way? Whatever does is mended on one machine first.

**The whole, on 160.** With 300 million files in twelve sets, 20 block servers and 800 mounts on 80 render nodes: what rate holds for ten minutes, with what waits, and where does the time go?
What do faults cost at that rate, and is anything lost?

**The rule for slow machines:** none is left out. One that does not come up is replaced before the first load. The time that each lost to its host is reported.
