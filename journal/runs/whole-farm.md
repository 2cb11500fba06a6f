# The whole farm

## The questions

These were written before the machines were borrowed.

**A rehearsal, on 70 machines.** Fixed sets have never run on separate machines, and 800 mounts starve each other on one. With four sets, ten block servers and 800 mounts on 40 render nodes:
what limits the rate, and does anything that all mounts share give way? Whatever does is mended on one machine first.

**The whole, on 160.** With 300 million files in twelve sets, 20 block servers and 800 mounts on 80 render nodes: what rate holds for ten minutes, with what waits, and where does the time go?
What do faults cost at that rate, and is anything lost?

**The rule for slow machines.** The rehearsal left none out, and showed why that will not do. For the whole, we start 85 machines for metadata, 28 for blocks and 105 for renders.
Before Paddock runs on them, each works and sleeps by turns on all its cores for 20 s. The 60, 20 and 80 that lose the least time to their hosts meanwhile are kept. None is left out afterwards.

## The rehearsal

It ran `b2a424cb` with 2 million other files, 20 partitions and four writers on each mount, and cost 76 core-hours. Each row is one run of 20 or 30 s.

| Offered | Files/s | Median; slowest 1%, ms | Mean ms: inputs; directory; create; close; rename | Median host's stolen time; the worst's |
|---|---|---|---|---|
| Flat out | 8,751 | 166; 1,526 | 31; 28; 88; 77; 40 | 11%; 73% |
| 6,000 | 6,012 | 95; 2,137 | 30; 14; 30; 40; 16 | 9%; 60% |
| 2,500, and one mount paused | 2,500 | 83; 1,302 | 31; 12; 23; 43; 10 | 12%; 59% |

The stolen time is that of render nodes for the median, and of any host for the worst. None of the three runs had a survivor's error or a wrong answer.
A first run was void: its inputs were made 9 s late, and the other copies counted each input that was not yet there as a wrong answer.

1. **The machines waited, and did not compute.** The busiest used 4.4 of its 8 cores. A machine that lost time to its host did so in every run. In a set with two such machines a commit took 23 to 32 ms, and in one with none 9 to 11, since four of five must answer.
   Seven round trips to servers that do nothing took 20 to 25 ms, and their slowest 1% 66 to 79 ms, which is over the target by itself.
2. **A new arena took half a second,** and 999 goroutines of partition 0's leader were storing tallies. That is [the fault that 400 mounts had shown](../decisions/many-mounts.md).
3. **A quarter of the busiest leader's transactions lost a conflict,** though creates in one directory should have none.
4. **A `mkdir` took 243 ms and an `rmdir` 378,** flat out, and one leader served 11,000 polls a second. Each recalls a shared parent's times from hundreds of mounts, and waits for the slowest.
5. **A paused mount barely shows** among 800. We had expected its 4 s to decide the slowest 1%.
