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

## The whole farm

[docs/scale.md](../../docs/scale.md#the-main-job-on-a-whole-farm) has the results and the shape. It ran `0bd0160f`, and cost 780 core-hours. The bulk load of 300 million files took 275 s.
The reports have every call: [the ten minutes](hurt-farm/main-report.md), [the run that was hurt](hurt-farm/hurt-report.md), and [the one without listings](hurt-farm/no-lists-report.md).

### Where the time goes

This is the ten minutes, in which 16,000 files a second were offered.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **How long it took** | 13,220 files a second. 1.5 million of 9.6 million were never begun. | 26,400 were seen for 14 s, on a leader with a faster disk and a smaller directory. The render nodes allow about 52,000: 640 cores, at the 12.2 ms that a file cost them flat out. |
| **One small file** | Median 35 s; slowest 1% 160 s. Nearly all of that is the wait for a free thread. | 21 and 94 ms, which is that run's floor |
| **Its phases,** mean ms | Behind schedule 39,500; inputs 11; directory 91; create 120; write 0.4; close 38; rename 63 | Among the slowest 1%, a file outside the busiest directory took 79 in all, and one inside it 1,120. One that first listed it took 56,000. |
| **Render nodes:** half; 90%; the last | Their own median 34; 43; 66 s. Their own slowest 1% 154; 184; 216 s. They made 166 files a second of their 200, and the worst 126. | All fell behind together, so there is no tail of machines. |
| **Render nodes' time,** the median | Computing 33%. Sending 11 MB/s, whose cost is in that. Stolen 9%. Idle 55%. | Their threads wait for the busiest directory. |
| **Metadata servers' time,** the median | Computing 36%, of which half is the kernel and the tunnels. Sending 4.6 MB/s. Waiting for the disk 6%. Stolen 6%. Idle 50%. | They wait for work. Of a mean commit's 18 ms, peers took 12.3, the log 2.1, proposal 1.5, admission 1.1 and the reply 0.9. |
| **Block servers' time,** the median | Computing 28%. Sending 13 MB/s. Waiting for the disk 7%. Stolen 7%. Idle 57%. | They wait for work. A write took 3.4 ms. |
| **Why the last were last: more work** | One leader made 11,368 commits a second at 50 ms, used 6.2 cores, and sent 66 MB/s. The median led 613, at 8.6 ms. | These machines never gave over 6.6 cores. Its syncs took 2.7 ms, the most of any server. |
| **Why the last were last: a slower machine, or faults** | Little. Of the four render nodes with the longest tails, two lost under 10% of their time. | |

**What stands in the way is still the one leader,** and how the job behaves once that is late. The kernel lets a mount make one change at a time in a directory, so at 50 ms a commit each mount can make about five files a second there, and needs four.
Threads then collect in that directory, its files are deleted late, and its listings grow: they were 0.20 calls a file, against 0.08 flat out. The leader that made 19,200 commits a second flat out was another machine, so we cannot say how much of the difference is the listings'. The short runs without them were no faster, and were on other leaders again.

### What the farm found

Only [what `status` said](../bugs/blocks/bug-status-blamed-servers-that-were-up.md) in the second and third is mended.

1. **With a trash, background jobs starve at the farm's limit.** From 51 s on, `status` named the trash's expiry, with up to 3,700 items stuck for two minutes, then the totals, and then the schedule of snapshots. Each had run out of time, and no partition was down. Expiry caught up within 50 s of the load's end. Totals went on being late by 30 to 43 s under the next load, which had no trash of its own.
   A file also made 9.0 calls for attributes and 4.7 look-ups, against 0.9 and 0.8 without those settings, and 0.43 prepares against 0.10. **By reading, the short policy caused much of this.** Expiry rewrites a directory's record sixteen times in each period of its policy (`noteThinning`), and that recalls it from every mount. Our trash kept entries for 5 s, since the disks were small, so that was every 0.3 s. A policy of a day does it every 90 minutes. No run has checked that.
2. **Sweeps wait for minutes after an election.** On one leader 32 calls of `ListUsed` took 574 s, and it was hashing its replica, which a sweep awaits before it frees anything. That is safe, but `status` blames a partition that "does not answer". It was so before any fault, too.
3. **`status` said that a block server was down** for as long as one arena's healing waited, though that server was up and catching up.
4. **The last arena** was not healed 3.5 minutes after the servers' return. All the others were, where before it held up 373.

### What we got wrong

- The first ten minutes were void, and were stopped after seven: our files reached the hosts late, so the first copy of the load was 12 s late. That used the time for a run at a lower rate, and for `fsck`.
- We chose 16,000 from runs of 14 s, which kept their output for half as long. So we do not know what rate holds.
- The farm was already behind when it was hurt, so its waits say nothing of the faults. The orphans were again not timed.
