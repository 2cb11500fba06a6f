# A small farm aimed at one leader

## The trial

**Its question,** written before its machines were borrowed: what limits one busy leader when round trips are real and its callers are hundreds of mounts? Can 8 cores make 35,000 commits a second, and why does the slowest 1% take a second?

It had five metadata servers of 8 cores, three block servers of 4, and 800 mounts on eight nodes of 8. They were virtual machines, and cost 146 core-hours. Runs of one build often differed by a third.

| | `b081fdbd` | With all 15 of the trial's patches |
|---|---|---|
| Output alone in one directory, flat out, thousands of commits a second | 16.7, 17.9, 17.1, 14.1, 13.7 | 26.4, 20.0, 28.8, 26.8 |
| The same with listings | 13.6, 10.8 | 21.9, 20.3 |
| The main job at 1,200 files a second, with 2,400 more in its busiest directory, which asks for 10.4 | 7.9, 9.5 | 10.4, 10.4 |
| Its median and slowest 1%, ms | 514 and 31,600; 126 and 9,600 | 83 and 1,277; 67 and 319 |
| One directory, empty files and files of 4 KiB, thousands a second | 16.5; 9.1 and about 8.2 | 22.1 and about 17.1; 9.6 and 11.2 |

- **The limit was a convoy on the leader's mutex,** which every read of a key took. Calls spent 83% of their waiting there or in admission. Once it was gone, the processors were the limit. So a directory need not be split yet, whatever [the whole farm's entry](whole-farm.md) concluded.
- **8 cores allow about 54,000 commits a second.** A call that does nothing cost 49 µs, a follower's work 1.5 cores, and the machine never used much over 6.6.
- **The slowest 1% had three causes.** A late directory collected all of a mount's threads. One slow render node made more than 1% of the files. A listing of the busiest directory took 0.8 to 1.3 s, and 6 to 14 s without the patches. About 320 ms were left untraced.
- A leader at its limit freed only a third of what was deleted. The patch that let more calls be under way caused elections, and was left out.

## The questions of this farm

These were written before the machines were borrowed. The farm has the trial's shape.

1. Where does the processor time of a loaded leader, a follower, a block server and a mount go, once the convoy is gone? Where do single slow files of the main job wait, from the system call to the leader's log? How much of that is the machines' doing?
2. Once the first changes to the leader and the node are in, what is the next limit? Which rate holds on a schedule?
3. What do the last build and `b081fdbd` do in turn on the same machines: flat out, on a schedule, in one directory, in the main job with faults, and at twice the capacity?

## Where single slow files wait

This was `8b4980d2`'s code, in which reads no longer take the leader's mutex, with a patch that was not landed. The load logged each step of each file, the mounts each FUSE request and call, and the servers each call's stages, all by the wall clock.
A real-time thread on each processor logged every wake-up that came over 2 ms late, which shows when the host had taken that processor away. The logs were joined by thread and by call number, for 20,500 small files in each of two runs.
The first ran the main job alone, at 1,200 files a second on 96 mounts. The second added 2,400 a second to its busiest directory from the other 704, without listings.

| Mean ms | Alone: the middle tenth | The slowest 1% | With 2,400 more: the middle tenth | The slowest 1% |
|---|---|---|---|---|
| **The whole file** | **76** | **314** | **118** | **512** |
| Between FUSE requests: the kernel, the load, and waits for a processor | 13 | 132 | 23 | 182 |
| Calls on their way, and the wake-ups at both ends | 26 | 99 | 33 | 95 |
| Commits: waiting for peers | 17 | 20 | 31 | 42 |
| Commits: proposal, log and reply | 8 | 11 | 12 | 38 |
| The leader's rules and admission | 1 | 2 | 2 | 39 |
| Other partitions: two-phase commits, look-ups behind them, and holdings | 1 | 10 | 1 | 25 |
| Inside the mount | 4 | 11 | 6 | 13 |
| Recalls | 0 | 2 | 0 | 4 |
| The kernel's lock of a directory | 0 | 1 | 0 | 8 |
| *Of the first two, while a processor at either end was taken away* | *4* | *139* | *5* | *47* |
| The floor: seven round trips to servers that do nothing, median and slowest 1% | 25 | 78 | 30 | 98 |

The rows leave out block servers, late timers, and some steps that the join missed.

1. **The untraced 320 ms have no one cause in Paddock.** A file is handed from one thread to another in 61 FUSE requests and about seven calls, and each hand-over can meet a processor that is stolen or busy. One render node of the eight had two thirds of the slowest files in each run. Alone, it had lost 30% of its time to its host.
   So the tail is the number of hand-overs times the machines' jitter, and the way to shorten it is to make fewer requests.
2. **On good machines, the first file in a new directory decides the slowest 1%.** On the five best render nodes such files were 2% of all and 37% of the slowest 1%. They took 140 ms, where the next file there took 61.
   They wait in turn for the `mkdir`'s prepare and decision (33 ms), for two look-ups, of which the first waits for the second partition to finish (19), and for the commit that marks the holding (13).
3. **A stalled leader stays late for longer than its stall.** One create spent 79 ms in its rule and 69 in admission, of which the leader's processors were taken away for 16.
4. **The trial's suspects were small here.** The slowest 1% waited under 2 ms for a free thread, on average, and the kernel's lock and recalls came to 2% of their time.

**A wrong guess.** Leads moved 50 times in 150 s without a fault, and we took that for flapping. It was the busy leader shedding its other partitions at the start of each short run, and taking them back between runs, as it should.
It did spoil three runs: each run's directory was in another partition, so the leader shed the one that had just become busy. `farm-turns` now keeps a series in one partition.

## Halfway

Once the first changes to the leader, the calls and the node were in (`c7fd7e24`), other machines gave these single runs. Three more were void, since the deployment ran late.

- **The leader** made 29,300 commits a second at 23 ms each, with 1% stolen, where the build above had made 17,700 at 53. With 15% stolen it did not hold 6,500 files a second on a schedule.
- **Its next limit was the mutex of the grants' ledger,** with 67% of all waits for a mutex. `SetIntent` was still 0.55 to 0.67 commits a file when a commit took over 20 ms, and 0.25 at 12 ms.
- **A new directory's holding** is now asked for during the first look-up ("Ask for a new directory's holding while its name is looked up"). The first file's wait for it fell from 13 ms to under 1.
- **A file still made 68 requests,** of which 20 were for ACLs, 17 for names and 16 for attributes.

## In turn with `b081fdbd`

[docs/scale.md](../../docs/scale.md#one-busy-leader) has the table, and [busy-leader.csv](busy-leader.csv) every column. The order was `b081fdbd`, `5400eb0b`, `b081fdbd`, and then `ca9b1152` twice, which also passes the ledger's gate without a lock.
So there are **two turns of the old build and not three,** and the last two were not in turn. The first pair had another leader than the rest. The last turn left out two loads for lack of time. The schedules offered 3,000 files a second to the old build, and 6,000, 4,000 and 5,000 to the new.

Each turn began on empty disks. These were the machines' plain disks, which sync about three times as fast as the loop devices of [the whole farm](whole-farm.md).
We kept those of 25 and more machines that had lost least in a test of 7 s, and that again predicted little: a block server and two render nodes went on to lose 30 to 70%. The three farms cost 118 core-hours.

**What was void.** A load whose copy on one node was late for its start has no result, and the table says so. Five whole turns were lost to our scripts, and are in no table:

- In one of `b081fdbd`, the leader had been slow for a moment and had given up its leads, so the busy directories were never made. The load counted every create in them as a wrong answer, and the first `mkdir` of each too. The next turn was stopped, to replace machines.
- In one, two nodes never finished unmounting, probably because they ended their mounts one by one after the servers had gone. The turn of `b081fdbd` that followed was stopped with it.
- One began before the last `fsck` had ended.

**The last turn's main job reported ten wrong answers,** and is void. All were reads of one texture that was empty, within 0.2 s of the start. It is the last input that the first copy makes, and that copy left no result.
So we infer that it was still making the file, as has happened [before](whole-farm.md#the-rehearsal). We did not keep its log. On one machine, a first copy that was 1.2 s late later left no result, and gave the second 43 wrong answers, all about that same last texture; with more time it gave none in three runs.
That turn's overload also counted 420 errors, in its audit, a second or two after our script had begun to unmount. No other run in the table had a wrong answer, or an error on a mount that was not killed or paused.

`fsck --verify-data` found nothing after the round of `c7fd7e24`. After the first turn of `ca9b1152`, `fsck --repair` found nothing among 1,375,842 files, and the check of their data was cut short. The last turn's check had not ended when the machines went back.

### Where the time goes

This is the first turn of `ca9b1152`. The main job had listings, a paused and a killed mount, and 2,400 more files a second in its busiest directory.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **How long it took** | 3,555 files a second, of 3,600 on a schedule. The leader made 9,600 commits a second at 8.9 ms each. | Flat out it made 24,300, and 34,000 in the next turn. The trial counted about 54,000 for 8 such cores. |
| **One small file** | Median 72 ms; slowest 1% 7,150 ms | 23 and 295 ms, which is that run's floor |
| **Its phases,** mean ms of the middle fifth | Behind schedule 0.7; inputs 19.1; directory 4.4; create 15.1; write 0.6; close 23.0; rename 8.9 | 0; 1; 1; 2; 0; 3; 1 round trips of 3.4 ms |
| **Render nodes:** half; 90%; the last | Their own median 67; 80; 5,528 ms. Their own slowest 1% 173; 207; 8,214 ms. | Seven of the eight were under the floor's slowest 1%. |
| **Render nodes' time,** the median | Computing 62%. Sending 12 MB/s, whose cost is in that. Stolen 2%. Idle 37%. | A file cost its mount and its task 13.5 ms. |
| **The leader's time** | Computing 55%, of which a third is the kernel and the tunnel. Sending 32 MB/s. Waiting for the disk about 3%. Stolen 5%. Idle 37%. | Commits wait for peers: of a mean 8.8 ms on all servers, peers took 5.6, the log 1.3, proposal 1.1, the reply 0.4 and admission 0.3. |
| **Block servers' time,** the median | Computing 42%. Waiting for the disk 5%. Stolen 14%. Idle 34%. | A write took 3.8 ms. |
| **Why the last were last: a slower machine** | One render node lost 28% of its time and was idle for 4%. It made 105 files a second of its 150, and 90% of the slowest files' wait was for a free thread. | It carried 100 mounts, where a farm's node has ten. |
| **Why the last were last: faults** | Neither fault shows beside that node's backlog. | |

### What stands in the way

| Aim | Measured | The limit, and what stands in the way |
|---|---|---|
| 35,000 commits a second, with listings | 17,400 and 22,300, with 14 or 15% stolen. Without listings 34,000, with none. | At 34,000 the leader's machine used 6.3 cores, of the 6.6 that these machines ever gave: 135 µs for each commit, and 1.7 cores for the kernel and the tunnel. Halfway, no one part was over a fifth of the profile. A commit in seven is a `SetIntent`. |
| 30,000 on a schedule, within twice a lone commit | 16,800 at 10 ms, where a lone one took 2.7. One stolen node fell behind, so no schedule was wholly held. | The same processors, and peers that lost up to 26%: a commit waits for three of the four. |
| 20,000 files of 4 KiB in one directory | 7,100, 14,000 and 12,100 | Such a file is 2.4 commits, so that needs 48,000 of them, and the leader made 33,600. At 2.5 ms a file it would also need 50 of the render nodes' 64 cores. |
| A slowest 1% of 50 ms, or twice the floor | Missed in every run. On the seven sound nodes it was 145 to 300 ms. | One node in eight is over 1% of the files, so the slowest machine decides. |
| Half the CPU for a file on a render node | 11.9 and 12.8 ms, against 13.2: 0.9 | A mount makes 12 files a second here, so nearly every request wakes a cold process. A file still makes 68 or more. |
| 90% of the best rate at twice the capacity, with no election | 120% of that turn's rate flat out, with 1% stolen, and 75 and 40% with 21 and 44% stolen. None had an election. | The kernel lets a mount make one change at a time in a directory, so this overload is mild. |

**A lead that we did not follow.** In the second main job of a turn, a file made 33 to 40 requests for ACLs on every node, and in the first 19 to 22. Requests for attributes doubled too.
Each job makes a directory at the top of the filesystem, which 800 mounts have cached by then. We guess that the top is no longer lent to the kernel after that.
