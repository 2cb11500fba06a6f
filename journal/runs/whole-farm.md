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

## The whole

[The results](#its-results) and the builds are below. The machines cost 907 core-hours. Those that we kept had lost at most 6.3% of their time in the test (metadata), 7.1% (blocks) and 9.8% (renders).
**The test predicted little.** One that had lost 5% then lost 67% during the bulk load, which took 309 s.

### Where the time goes

This is the main job at full size, at 10,000 files a second, which is a quarter of the target's rate. [The whole report](whole-farm/main-report.md) has every call.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **How long it took** | 6.0 million files in 600 s, on a fixed schedule. Flat out, 14,221 a second. | About 14,500 a second for this design: the busiest leader used 5.5 of its 8 cores at 10,000. About 41,000 for the hardware: 640 cores of render nodes, at the 15.4 ms that a file cost them flat out. |
| **One small file** | Median 58 ms; slowest 1% 1,068 ms | About 21 ms: seven round trips in turn, which took 18.4 ms to servers that do nothing, and 3.5 syncs of 0.8 ms. The slowest 1% of those seven took 61 ms. Two later samples gave 47 and 209 ms, and 32 and 105. |
| **Its phases,** mean ms | Behind schedule 21.4; inputs 13.1; directory 11.7; create 30.4; write 0.4; close 27.8; rename 15.9 | In round trips: 0; 1; 1; 2; 0; 3; 1, over all files. That is eight, since the inputs are not always cached. |
| **Render nodes:** half; 90%; the last | Mounted after 0.8; 0.9; 1.6 s. Finished 1.0; 1.4; 2.1 s after the schedule, audit included. Their own median 57; 68; 131 ms. Their own slowest 1% 859; 1,410; 9,816 ms. | The long tail of the job is 0.7 s, so the tail that matters is that of single files. |
| **Cold job start:** half; 90%; the last render node | 1.8; 2.6; 6.3 s | 180 look-ups and 60 reads in turn are about 0.6 s with no cache. We have no split of this run. |
| **Render nodes' time:** the median; the 90th | Computing 28%; 30%. Sending 8.2; 8.5 MB/s, whose cost is in that. On disk 3%; 3%. Stolen 8%; 19%. Idle 62%; 68%. | They wait for metadata servers: 71% of a file's wait is in the steps that ask them for a directory or a commit. |
| **Metadata servers' time** | Computing 33%; 39%, of which half is the kernel and the tunnels. Sending 4.0; 5.3 MB/s. Waiting for the disk 6%; 7%. Stolen 8%; 15%. Idle 53%; 58%. | They wait for each other: of a commit's 12.9 ms, peers took 6.2, admission 3.1, the log 1.7, proposal 1.1 and the reply 0.7. |
| **Block servers' time** | Computing 19%; 21%. Sending 24; 50 MB/s. Waiting for the disk 4%; 5%. Stolen 8%; 14%. Idle 70%; 77%. | They wait for work. A write took 2.0 ms. |
| **Why the last were last: more work** | One leader had the directory that takes a fifth of the files. It led 8,201 commits a second at 32 ms; the median led 451 at 8.4, and the 90th 1,149 at 10.6. | Its admission took 13 ms, against under 1 elsewhere. |
| **Why the last were last: a slower machine** | The seven render nodes with the longest tails lost 15 to 38% of their time to their hosts. Across all 80, stolen time and the median wait correlate at 0.89. | |
| **Why the last were last: faults** | Little. The two long humps of the slowest 1%, at 160 and 360 s, began before a fault or between two. | We have no reading by the second of what caused them. |

So the machines mostly waited, and one of them was busy. **What stands in the way is that a directory has one leader.** At 40,000 files a second it would have to commit 33,000 changes a second and serve 3 million listed names, and it does 9,100 commits on these machines.
Cheaper commits cannot close a gap of 3.6 times. The entries of a busy directory, and their files, must be spread over partitions. That was not built.

### What the farm found

1. **A scrape of the metrics stalled the farm for 8 s.** Each of 60 servers asked all 60 for their status, and each answer worked out 27 larger rosters that fixed sets never take up, at 0.1 s in all. `2d7e4b99` works them out only when they may be used, and a status call then took 0.6 ms where it had taken 3,100.
   It spoiled our first three runs: a job start with a median of 12.7 s and 182 tasks unfinished, 7,949 a second flat out, and a slowest 1% of 4.3 s at 5,000.
2. **A listing of the busiest directory loses to its creates.** A page takes longer to read than the time between two of them. `5c314c74` has a scan take in the writes that came meanwhile. Flat out the farm then made 11,717 a second, with the first change too.
   The leader's conflicts were 16,800 in that run and 42,600 in the next, against 35,600 before in half the time, so **they are not gone, and we have not shown that this change gains by itself.** Listings were still 19% of that leader's processor.
3. **The leader's shared mutex made a convoy.** Admission took 47 ms while its steps used 5% of the processor: each batch waited until every reader that the last one had held up had run. `55cb6202` makes it a plain mutex. Flat out the farm then made 14,221, in one run.
   On 32 quiet cores, 400 clients of four writers in one directory made 7,591, 6,398 and 16,140 files a second before, with 130, 6 and 1 s stolen, and 14,160, 14,414 and 15,081 after, with 8, 2 and 0. So it removes a collapse, and may cost 6% at best.
   The main job through those clients made 3,386, 5,852 and 6,371, and then 4,590, 6,095 and 7,041. Admission still took 36 ms flat out on the farm, with 760 changes queued for their turns.
4. **A slow follower's disk filled.** The machine that lost 67% fell behind with the compactions of the bulk load, and passed its reserve four minutes later. In the first run flat out 1,024 calls gave `ENOSPC`, though the other four of its set had room. It recovered by itself.
5. **One arena held up healing after the power cut.** From two minutes after it until we left, at eleven, the pass stood at 1,720 of 2,093 arenas, with one proof running. We infer that it was one of the bulk load's, with millions of pieces of a few bytes, which had been lent again. The rest of the pass waits for it, and so does `fsck`, for five minutes.
6. **Idle calls are a large share.** Mounts made 46,000 polls and 23,000 waits for recalls a second, beside 65,000 calls for files. Raft made 226,000.

### What we got wrong

- A fourth run never began, because our files took longer to reach some hosts than the lead that we had given. That, and a build on a starved machine, left the farm idle for six minutes.
- So there is one run of ten minutes and not two, and it is not of the last build. We did not search for the highest rate that holds: it lies between 10,000 and 14,221.
- The one-directory run came a minute after the power cut, with 3,072 arenas still waiting to be healed, and was not repeated. Its 3,111 a second is far below the 14,000 of one machine, and we cannot say why.
- No block server was replaced by an empty one, and we did not time how soon the dead mounts' files were usable or their orphans gone.

## Its results

**The target, 40,000 files a second with the slowest 1% within 50 ms, is missed.** A quarter of that rate held for ten minutes, through 800 mounts and with 300 million files present, and the slowest 1% took **1.1 s**.
A mount was killed or paused each minute. The other mounts got no error, and there was no wrong answer.

![Files a second, and their waits, through the ten minutes](whole-farm/main.svg)

Each row is one run. The raw data has the main job [second by second](whole-farm/main-seconds.csv) and [machine by machine](whole-farm/main-hosts.csv).

| Load | Target | Measured |
|---|---|---|
| The main job, for ten minutes | 40,000 files/s; slowest 1% 50 ms | 10,000 files/s; median 58 ms, slowest 1% 1,068 ms |
| The main job flat out, for 22 s | | 14,221 files/s; median 77 ms, slowest 1% 987 ms |
| The floor: seven round trips to servers that do nothing, during the ten minutes | | Median 18 to 47 ms, slowest 1% 61 to 209 ms |
| One directory, 480 mounts, 4 KiB in each file, while the block servers recovered from a power cut | 20,000 files/s; 50 ms | 3,111 files/s; slowest 1% 397 ms |
| 800 tasks start in one second on new inputs | 99% within 2 s | Median 1.8 s, slowest 1% 6.0 s |

**One server limits the rate.** A fifth of the job's files go to one directory, and a directory has one leader. That server committed 8,200 changes a second, at 32 ms each, and was idle for 19% of the time. The median server committed 450, at 8 ms each.
**The machines limit the wait.** Their hosts took a median of 8% of their processor time for other guests (steal time), and the render nodes that lost most had the longest waits. No rate can meet 50 ms there, since the floor does not.

The farm had 60 metadata servers in twelve [fixed sets](../../docs/store.md#choosing-the-numbers) of five, 20 block servers, and 80 render nodes with ten mounts each. That shape outlasts the loss of any two metadata servers, and not of any minority.
All were virtual machines of 8 cores and 32 GiB, with a data disk of 8 GiB and round trips of about 2 ms. They were those of 218 that lost the least time to their hosts in a test beforehand.
The build was `59f6d934`, with `2d7e4b99` and `5c314c74` on the metadata servers, and after the ten minutes `55cb6202` too. The steps were those of this command:

    SETS=12 FILES=300000000 RATE=10000 WARMUP=45 INIT_FLAGS="--partitions 60" META_FLAGS="--memory 8GiB" \
        LOAD_FLAGS="--textures 1GiB --writers 8" compare/farm run hosts

Not run on separate machines: 2,000 mounts, a billion files, and frames. A build of format 1 [held 40,000 a second](farm.md), with three replicas and under a lighter load than today's `bench render`.

### When servers failed

These faults came one after another on that farm, at 8,000 files a second, and the power cut at 4,000. No mount but those that were killed or paused got an error, and none gave a wrong answer.

| Fault | What followed |
|---|---|
| The busiest leader is killed, for 10 s | No second fell below 90% of the rate. The slowest 1% reached 2.2 s. |
| A block server is killed, for 10 s | No second fell below 85%. The slowest 1% reached 1.5 s. |
| A metadata server and a block server are cut off, for 12 s | No second fell below 90%. The slowest 1% reached 2.6 s. |
| A metadata server gets an empty disk, and 15 s later a tenth of the mounts are killed or paused | The rest kept their rate. The slowest 1% reached 5.8 s, and was under 1 s again 8 s after the second fault. |
| Every server loses power, and is started again 8 s later | Writes stood for 13 s in all. Every file that had been closed was read back whole. |

`fsck` then found nothing among 300,678,178 files, without reading their data. It first waited five minutes for healing, and then took 74 s.
**Healing had not ended eleven minutes after the power cut.** It was still checking one arena piece by piece, and the rest waited for that. The likely cause is that the files of `bench populate` have a few bytes each, so that an arena has millions of them.
The block servers' disks were at most 37% full in the ten minutes, so space came back as fast as it was used.
