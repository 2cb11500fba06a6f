# What would have wrecked the whole farm

[Twenty machines](../runs/small-farm.md) left three faults and one riddle. Figures are single runs on four cores of a busy machine unless they say otherwise.

## Writes stood for 78 s after a power cut

**The guess was wrong.** Nothing was being read at `--rebuild-rate`. A restarted block server stands in until the ends of its lent arenas have been compared with what was published, and no arena is placed on stand-ins alone.
After a power cut all of them stand in. With 110 clients, 20 partitions and a line of logging, the comparison showed three faults that fed each other:

1. Every probe of the server began a comparison of its own, and every writer's seal probes. Each one that failed was then repeated for good. Over 40 ran at once.
2. Each had 3 s for all its arenas, and began again from the first.
3. Each arena cost three calls to every partition: two scans and a validation.

Here the herd dissolved after 7 s. We infer that on the farm, with round trips of 2 ms, no attempt fitted in 3 s until the load had ended; its logs cannot say. The cost is mounts times partitions times mounts.

Now one comparison serves each run of a server, it keeps its progress, and one call asks a partition about 32 arenas. A tenure's end uses that call too.
`TestWritesGoOnAfterAPowerCutHoweverManyArenasWereLent` has 400 arenas behind a slow link: the old code never lends an arena again. The three changes were not measured apart.
The case `writes-go-on-after-a-power-cut` holds for both on loopback (13 s before and 10 s after, with 300 clients and nine servers on four cores), so only the Go test guards the cure.

The leader now logs why writes wait, every 10 s, why a comparison cannot end, and that a disk is an older copy.

## Metadata disks filled after a bulk load

We blamed the log. At a quarter of the scale (5 million files, disks and `--memory` of 2 GiB, 20 partitions) it was the lesser part. In MiB, on one server:

| | Log, most | Log, at rest | State, most | State, at rest | Fullest of three disks |
|---|---|---|---|---|---|
| Before | 364 | 282 | 778 | 366 | 1,059 |
| Now, sampled a third as often, and loaded more slowly | 228 | 152 | 625 | not reached | 777 |

- The comparison of replicas hashed through one iterator, at an eighth of a processor. An iterator keeps every table of its moment, of all partitions, while compactions write them again. It now reads a snapshot, with an iterator for each slice.
- A replica kept its whole allowance of log for good. It now drops what every member holds and its own state has flushed. The allowance, which is at most a sixteenth of the disk, is used only while a member is away.

The state still takes well over its final 73 bytes a file until the compactions of a load have ended. **Plan for twice that, within half of the disk:** 25 million files for each set of 8 GiB machines, or twelve sets for 300 million.

## Elections under overload

`overload-holds-no-election` failed in two ways. No bisection was needed once each hand-over logged its reason. Notes that count as stalls played no part in the runs that we saw.

- **The balancer.** The server with two leads waited 18 ms for the one core, called itself slow, gave both away and took them back: four elections. The busiest server is excused, but only if it uses a quarter more than the others.
  In other runs it used 0.26 to 0.39 of the core against their 0.20 to 0.25, which straddles that line. Among servers of one machine any lead now excuses it. On separate machines the rule is unchanged.
- **The unexplained error** was `ESTALE` from the open of an input that is replaced every 2 s. An unlinked inode can be opened for a second more, and an `Open` can wait longer than that in the fair queue, twice running.
  Inodes are now closed only after the calls that had queued by then. That is a reading of one failure. A mount that is itself starved for a second, twice in a row, can still get the error.

With both changes the case held in six runs of six. Before them it failed in two of four.

## One directory: what is in series

The farm's metrics answer it. A mount's requests added up to 58 ms a file, and each of its four writers made one in 111 ms. The rest was spent in the kernel, which holds a directory's lock across a create.
A create took 26 ms, so each mount made 38 files a second however many writers it had, and 110 mounts made about 4,000. No call queued on the leader, and its commits took 15 ms, on a machine that lost 17% of its time to its host.

So 500 mounts reach 20,000 a second only if a create takes under 25 ms at that rate, and more writers on a mount only add waiting. `compare/farm` runs this load with one.

## On 32 quiet cores, with all the above

Five metadata servers, four block servers and the load shared the machine. Each row is one run unless it gives three, and the host stole 32 to 278 s of processor time in those single runs.

| Load | Result | Aim |
|---|---|---|
| One directory, 500 clients without FUSE, one writer each, three runs with under 7 s stolen | 10,927, 12,550 and 12,539 a second; slowest 1% 77 to 97 ms; about 20 cores busy | 30,000 |
| The same on a noisier host; and with four writers each | 6,879; and 6,414, with a stall of 8 s | |
| 200 clients at 4,000 files a second; the control leader is killed, and then a block server | The longest stall was 928 ms, with no error. The slowest 1% was over 100 ms even without a fault. | Under 1 s, and 50 ms |
| Servers on 8 cores; 400 cold clients of 16 writers offer twice the best rate of 3,530 | 2,595 a second, which is 74%. No election or error, but one mount stalled for 27 s. | 90%, and 2 s |
| 800 clients and 60 partitions; every server is killed, and started a second later | Nothing for 5 s, a trickle for 5 s more, and then the full rate. No error. | |
| 800 real mounts as an ordinary user, offered 1,000 files a second, cold | **63 to 91 a second,** in two runs, with the processors all but full | 3,000 within 50 ms |

**With four writers in one directory** admission took 53 ms of a commit's 62, and the leader's mutex was held for two thirds of the time. A fifth of that went on looking through the claims at every step, while one of them kept a full window from aging.
Remembering that claim gave 11,502, 12,120 and 13,996 with one writer, which is no gain that we can show. It was not timed with four, and was left out.

**The 800 mounts are unexplained.** Their profile is flat: `GetAttr` has 19%, `Lookup` 13%, allocation 13%, and the survey of mount tables in `/proc` 7%. That survey may take a hundredth of each mount's time, which is eight cores for 800.
We guess that at one file a second each mount's loans of attributes have always lapsed, so that every step of every path is a request. A farm's mount makes 50 a second. An earlier release was not run beside it.

## Next

- Run `0d7faa3` beside the present code on 800 mounts of one machine, and count requests for a file.
- Overload and the flooding mount are as in [fair admission](fair-admission.md). Under overload a probe's second can also lapse for every block server at once, and no arena is lent until the next.
- In the rehearsal of `compare/farm`, surviving mounts stalled for about 4 s, which is what a dead mount's watch takes to lapse. With a death each minute that may decide the slowest 1%.

## Four hundred mounts wait for their first arenas

`MOUNTS=400 WRITERS=1 TEXTURES=256MiB LOADS=render compare/run` ran flat out on 32 cores, with 2 to 5 s stolen from each run.

| | Files/s | Slowest 1%, s | Mean close, ms |
|---|---|---|---|
| `0d7faa3` | 492 / 560 / 522 | 2.1 / 1.8 / 2.0 | 59 / 45 / 46 |
| `c104cd08`, in turn with it | 706 / 782 / 748 | 8.4 / 10.2 / 9.1 | 268 / 238 / 200 |
| `3b7a74cb`, later | 559 / 572 / 637 | 13.5 / 6.9 / 7.4 | 318 / 154 / 161 |

**The tail has regressed.** `98c292b`, on a busier host, had closes of 72 to 80 ms, so it came between that and `3b7a74cb`. The slow closes wait for their publication, and the servers' metrics say where:
`TakeArena` took 1.2 to 4.1 s on average over some 600 calls, while `block.Open` and the fair queue took almost nothing. Dumps of the goroutines show the calls queued behind `lendLoop`, whose one transaction was often waiting to run again after a conflict (`leader.lose`). We have not found what it conflicts with.
Every mount takes a new arena each minute, so this must be mended before a farm is run. [A later entry](many-mounts.md) has the cause and the cure.
