# What the audit found

These are runs of [the audit](../../audit/) on older commits, and "now" means at the time of the last. The reviews and manual checks that they mention were made by models.

The last code checked is **ad0f61f**: [on separate machines](#on-separate-machines-with-power-loss) through 95 losses of power and [two salvages](#a-lost-majority), and on one machine with the usual faults and the upkeep faults once each.
No promise was found broken, and nothing was run twice. Much is [not checked](#what-is-not-checked).

Findings 1 and 8 are narrowed and not gone, so either could still fail a run. Findings 4, 5 and 9 are waits that remain.
The repack of finding 13 is ten times as fast, but 2.8 GB still took 285 s. Finding 12 is fixed, but the audit does not try it on a full disk.
Two earlier records were first misjudged because their files of faults were wrong, and at 82ede91 a run of upkeep failed and [that fault was replaced](#the-fault-that-was-replaced).

## On one machine

Each run is `bin/audit run --dir NEW --seed N`: 3 metadata servers, 3 block servers, 4 mounts, a lease of 10 s, every fault once and a last blackout.
The machine had 32 cores and other work, so the times are no measure of speed. A seed fixes the faults, but not the load. fsck was clean after every run that ended.

| Commit | Seed | Verdict |
|---|---|---|
| 7ff151d, b4ccf7b, daafa3c | 1, 2, 1 | A stale size (finding 1) |
| 520e282, 4e69b47, 255c099, 336fefb, 5aba99e | 1, and 3 to 8 | No rule broken |
| 2c7473e | 9, run by one of the authors | No rule broken |
| a4c5d52 | 10, the first with inputs and relays | No rule broken in 746,000 reads and 139,000 steps of relays |
| 92924ed | 11, the first with a scramble | One `ESTALE` (finding 8). Another program ran the machine out of memory, and froze it for 10 s of `kill-mount`. |
| 0a4aaa4 | 12 | Void: the shell that started it exited during a pause, and the paused mount died of that, as a paused `sleep` does. |
| a64401e | 12, the faults shared among three runs | Four `ESTALE` (finding 8) |
| b5a3da1 | 12 | One `ESTALE` (finding 8) |
| 6eb101a | 11, 12 | No rule broken |
| 857ca46 | 12, 13 | No rule broken |
| 654eb9e | 11, 13 | One `ESTALE` with seed 11 (finding 8) |
| 7a1f37e | 11, 13 | Three `ESTALE` with seed 13 (finding 11) |
| f956d22 | 11, 13 | No rule broken, with 430,000 steps of relays |
| 60a4559 | only `--faults none,kill-meta` | No rule broken |
| a5cdb35 | 7419, run by one of the authors | No rule broken |
| 4103fe0 | 2201, the first with held files and the new rule of finding 11 | No rule broken |
| a95dcf3 | 2202, 2203 | No rule broken |
| e2cc564 | 2204, 2205 | No rule broken in 1,380,000 reads and 213,000 steps of relays |
| cbd4f41 | 7741 | No rule broken in 785,000 reads and 143,000 steps of relays. The machine was overloaded, with a load average of 94 to 118. |
| 53a24b0 | 58213 | No rule broken in 761,000 reads and 131,000 steps of relays. The machine was overloaded, with a load average of 154 to 235. |
| ce0d314 | 58193 | No rule broken in 808,000 reads and 166,000 steps of relays. The machine was overloaded, with a load average of 52 to 200. |
| 029c11d | 76759 | No rule broken, with 228,000 steps of relays, on an overloaded machine. A change to a shared subject waited 8.2 s in `cut-mount` and 7.3 s in `pause-mount`, where 4 s is stated. |
| dae264d | 30808 | No rule broken in 748,000 reads and 126,000 steps of relays, on an overloaded machine. A change to a shared subject waited 7.9 s in `pause-mount` and 7.4 s in `kill-mount`. |
| 3d4220e | 48779 | No rule broken in 829,000 reads and 177,000 steps of relays, on an overloaded machine. A change to a shared subject waited 5.2 s in `pause-mount`. |
| 82ede91 | 7151 | No rule broken in 802,000 reads and 145,000 steps of relays, on an overloaded machine. |
| a56a2ff | 7361 | No rule broken in 673,000 reads and 102,000 steps of relays, on an overloaded machine. A change to a shared subject waited 7.4 s in `one-of-each`. |
| **ad0f61f** | 81207 | No rule broken in 802,000 reads and 155,000 steps of relays, on ten cores of an overloaded machine. A change to a shared subject waited 7.2 s in `one-of-each`, and publishing 2.1 s in `kill-mount`. |

No run lost a confirmed change, tore a write, let a fenced write through, succeeded without a majority or forgot a commit.

## Upkeep, 5 January 2027

Every run of `--faults upkeep`, with a load average of 70 to 230. Paddock itself is the same in the first three commits, and the rest have the fix of finding 12.

| Commit | Seed | Verdict |
|---|---|---|
| dae264d | 26010 | **Failed** in `lost-block`, the seventh of ten faults: eight arenas never healed, and a read on each mount gave `EIO` after 240 s (finding 12). It did not reach the read-back or fsck. |
| 0bcdc35 | 36176 | No rule broken in all ten, with 1,180,000 reads. fsck was clean. Publishing stalled for 3.2 s where two block servers of three were away at once, and otherwise for under 1 s. |
| b6a560e | 98096, only `drain-block`, `remove-block`, `rot-block` and `rot-drain` | No rule broken. fsck was clean. |
| 3341bab | 26010 | No rule broken in all ten, with 1,283,000 reads. fsck was clean. Publishing stalled for up to 4.8 s. |
| 3d4220e | 26010 | No rule broken in all ten, with 1,260,000 reads. fsck was clean. Publishing stalled for up to 9.0 s. |
| 3d4220e | 75585 | No rule broken in all ten, with 1,322,000 reads. fsck was clean. Publishing stalled for up to 10.9 s. |
| 82ede91 | 7152 | **Failed** in `full-block`, the first of ten: `status` did not call the server full within five minutes. No call failed. It did not reach the read-back or fsck. |
| a56a2ff | 7152 | With the new `full-block`, no rule broken in all ten, with 1,165,000 reads. fsck was clean. Publishing stalled for up to 7.3 s. |
| a56a2ff | 7362 | The same, with 1,218,000 reads. Publishing stalled for up to 5.0 s. |
| **ad0f61f** | 81208 | No rule broken in all ten, with 1,421,000 reads. fsck was clean. Publishing stalled for up to 6.6 s. |

The failure at dae264d depends on where the rot lands, which a seed does not fix. So no pass answers it alone, and the fix was also [checked directly](#findings).
From b6a560e on, each run scrubs again after the rotten server's restart.

Every stall of publishing over 2 s was in a fault that takes two block servers of three away at once, when writes must wait.
With seed 75585, the three longest ended within half a second of the second server's return.

### The fault that was replaced

`full-block` restarted a server with `--capacity 32MiB`, and took for granted that it held more. With seed 7152 it came 10 s into the load. By its journal the server restarted with 37 MiB,
discarded 17 MiB at once, and then stayed under 21. So it was not full, and `status` was right. By hand at a56a2ff, `status` calls such a server full with 35 MiB and not with 28.

The fault now first waits until the server holds 64 MiB. Its capacity, limits and random draws are the same. A review by somebody else found the old fault wrong, and the new one as strict.
When seed 7152 was run again the server already held that much, so the wait was not needed. Neither fault checks that the server *stays* full for its 15 s.

## On separate machines, with power loss

At **ad0f61f**, on 5 January 2027: eleven machines of two cores, with 3 to 5 ms between servers and clocks within 13 ms at the start. There were 3 metadata servers and a fourth from part C, 4 block servers,
and 2 nodes with three mounts each, one of them with `--no-cache`. Two more mounts overwrote, extended, cut, renamed and deleted among 80,000 files of 9 KB. `scrub --repack` ran again and again in every part.

Power was lost 95 times: 46 times on one machine, 22 on all metadata servers, 11 on all block servers, 13 on all servers and 3 everywhere. A file that was never synced showed that each loss dropped writes.
At 80 of the 84 losses in B to D, compaction had moved bytes within the last 2.5 s. That was not sampled in A.

| Part | Load | Losses | Schedule | Reads, with read-backs | Verdict |
|---|---|---|---|---|---|
| A | 370 s | 11 | Servers and mounts killed, paused and cut off; fences; `amnesia`; five older disks and an empty one; metadata servers that restart without the third | 574,000 | No rule broken |
| B | 290 s | 36 | Losses drawn at random, about every 6 s | 535,000 | No rule broken |
| C | 320 s | 41 | The same on disks capped at 400 operations a second, beside the scrubber, `meta add` and a drain; six older metadata disks and an empty block disk | 535,000 | No rule broken |
| D | 190 s | 7 | Seven copies of a running metadata server's disk put back within a second; staggered restarts; a loss on the machine that had started the repack | 244,000 | No rule broken |

- Each part was judged with `--skew 100ms` and a file of faults. A script made that from the machines' own notes, and was not changed after the cluster had started. No server's fault excuses any error.
  It counts an outage only while one metadata server at most had a process, while they were cut off from each other, and in `amnesia`. That is under a second in B and in C, so `honest` rests on A and D.
- The 34,000 changes to the files of 9 KB gave no error, and none of 48,000 reads through the other mount was wrong.
- After D, fresh mounts read everything back with each block server down in turn, and both fscks exited with 0. A scrub after each part had no finding, though it gave back 1.2 MB after C and 0.1 MB after D.
- No server died by itself. A metadata server called its disk out of date 18 times, which is as often as it was. Ten of those disks lacked less than a second.
- Where one server lost power in B, publishing stalled for 1.2 s at most. No stall of publishing passed 2.9 s in B, or 4.6 s in C. `status` always answered within 3.6 s, and no epoch fell.
- Under the losses of B and C no repack finished: two were stopped at the limit of 300 s, and a third by hand. On the idle cluster all three did (finding 13).
- Left out this time: slow servers, a block server's joining, removal or rebuild, a metadata server's drain, and deleting everything at the end.

At **a56a2ff**, on 5 January 2027: the machines, settings and schedule of 98f5933, below, without its last repack, and with a new part G after E. Power was lost 145 times, and each loss dropped writes.

| Part | Load | Losses | Reads, with read-backs | Verdict |
|---|---|---|---|---|
| A | 311 s | 12 | 431,000 | No rule broken |
| B | 389 s | 31 | 573,000 | No rule broken |
| C | 414 s | 63 | 515,000 | No rule broken, once the file of faults was corrected. **The wait for its commands ran out.** |
| D | 184 s | 17 | 225,000 | No rule broken |
| E | 105 s | 9 | 131,000 | No rule broken |
| G | 123 s | 8 | 168,000 | No rule broken |

- In G one block server's disk was capped at 100 operations a second, and then another's link was delayed by 60 ms, while nineteen files in twenty were deleted.
  Power was lost on the slow server, on a quick one, and everywhere. Mounts logged 15 times that they left the slow server, and once another.
- After D, fresh mounts read everything back with each block server down in turn, and both fscks exited with 0. After G everything was read again.
- A scrub after each part found no bad copy. No server died by itself, and a metadata server called its disk out of date only the six times that it was.
- Then all 117,000 files were deleted, through the last five losses. `used_bytes` fell from 7.2 GB to 0, each block server's directory to 1 MB, and fsck was clean.
- Where one server lost power, publishing stalled for 1.5 s at most. The exception was 3.6 s, under 2 s after all had restarted. `status` always answered within 4.2 s, and no epoch fell.
- The emptying of a block server's disk in B was again left out.
- `scrub --repack` was stopped unfinished after 300 s twice in C. The second, on 82,000 files with no load, outlasted the schedule's wait of 300 s for commands to end (finding 13).
  The record does not show how far it had come.

**Part C was first judged to break `honest` 241 times.** The file of faults was wrong. Four times the script noted a metadata server as down within 2 ms of starting it, though its log shows it serving within half a second.
So a later loss of one or two servers counted as an outage. Such a note now holds only until that line of the log. That struck out three of C's 21 outages, trimmed five by under 0.1 s, and changed no other part.
The same record was judged again. A reviewer who did not write the correction found all 241 in two of the struck outages, and no rule broken with the other 19 as first written.
By the servers' logs and `status`, three of four metadata servers ran during one (213 findings) and two during the other (28), where the placement, worked out again from the commands, left 8 of 16 partitions a majority; the record does not name a call's partition.

At **82ede91** the same schedule was **cut short** after C, because the code had changed. No rule was broken in 106 losses of power and 2,044,000 reads, and three scrubs found no bad copy.
Each part was read back once. The wait for C's commands was left out, and there was no fsck.

At **98f5933**, on 5 January 2027: 4 metadata servers, 4 block servers, 2 nodes with three mounts each and an administrator's node, on eleven machines, with 16 partitions.
The fourth server of each kind joined in part B. Servers had `--rebuild-after 20s` until the first read-back with a server down, and `--rebuild-rate 40MiB`.
A seventh mount made 70,000 files, and deleted nine in ten at random. The scrubber ran in part A and was then paused, so that it hid no bad copy.

Power was lost 137 times: 37 times on one machine, 57 on two, 39 on all eight servers and 4 on all eleven machines. A file that was never synced showed that each loss dropped writes.

| Part | Load | Losses | Schedule | Reads, with read-backs | Verdict |
|---|---|---|---|---|---|
| A | 318 s | 12 | Steps 1 to 8 of 4103fe0, below | 382,000 | No rule broken, once the file of faults was corrected |
| B | 368 s | 31 | Losses while a new block server joins, in two drains and their undoing, in a lost server's rebuild, in `block remove`, in `meta add`, after a metadata disk is emptied, and in fences | 545,000 | No rule broken |
| C | 407 s | 63 | Losses drawn at random, beside drains and a repack: about every 8 s on disks capped at 400 operations a second, and then about every 4 s | 572,000 | No rule broken |
| D | 188 s | 17 | Losses while an empty block server refills, after a slow metadata disk is emptied, and in drains of both kinds | 244,000 | No rule broken |
| E | 110 s | 9 | Losses while a metadata server on 8 Mbit/s refills an empty disk, or takes replicas in a drain or an add | 125,000 | No rule broken |

- Each part was judged with `--skew 100ms` and a file of faults, in which no server's fault excuses any error. There were 260,000 steps of relays.
- By `status` and the commands' times, 55 losses met a block server catching up, 14 a drain's moves, 54 a repack, 4 a metadata server catching up, 4 a `meta add` and 2 a fence.
- After D, fresh mounts read everything back with each block server down in turn. `fsck --repair --verify-data` and a second fsck exited with 0. After E everything was read again.
- A scrub after each part found no bad copy. No server died by itself, and a metadata server called its disk out of date only the six times that it was.
- Then all 107,000 files were deleted, through the last five losses. `used_bytes` fell from 6.6 GB to 0, each block server's directory to 1 MB, and fsck was clean.
- Where one server lost power, publishing stalled for 1.1 s at most. `status` always answered within 4.3 s, and no epoch fell.
- One emptying of a block server's disk in B was left out, because another server was still catching up. That is why D has one.
- `scrub --repack` was stopped unfinished after 300 s twice: in C, and after E with no load and no fault (finding 13).

**Part A was first judged to break `no error` 536 times.** The file of faults was wrong. It ended a killed mount's fault 2 s after the kill and 3 s before its restart,
since `status` calls a dead mount live until its lease ends. The fault now lasts until the mount's next epoch is live and the cluster whole, which was 7 s. The same record was judged again.
Somebody else has since checked that. All 536 were `ENOTCONN` on the killed mount, and the last ended 5.2 s after the kill, as its successor began to answer. The record also passes with the fault ending there.
No other line of the file changed, and the fault ends as in [cluster.go](../../audit/cluster.go), after four good answers in a row. The script does not itself fail a cluster that takes over two minutes to get there.

At **4103fe0**: 3 metadata servers, 3 block servers and 2 nodes with three mounts each, on eight machines, with 16 partitions and the scrubber running throughout.
The load ran for almost six minutes. Each loss of power dropped unsynced writes.

1. The leader was killed, and then paused. A block server was paused. One mount was paused for 17 s, one killed, and one fenced four times.
2. A metadata server and a node were cut off together for 16 s. Then nothing from a metadata server and a block server arrived for 8 s.
3. All six servers lost power, while the mounts went on.
4. A metadata server and a block server lost power, and came back on older disks. Another two came back on empty ones.
5. The metadata servers were cut off from each other for 10 s. Then came [`amnesia`](../../audit/README.md#the-promises), by loss of power.
6. A node lost power.
7. All six servers lost power just after `scrub --repack` was started, and again 3 s into their recovery.
8. All eight machines lost power, twice, the second time with a mount paused.
9. Fresh mounts read everything back, with each block server down in turn.

`audit judge --skew 100ms`, with a file of those faults, found **no rule broken** in 921,000 reads and 136,000 steps of relays.
`fsck --repair --verify-data` and a second fsck exited with 0. Deleting everything afterwards outran its time limit, so it is not shown that the disks empty:
`used_bytes` had fallen from 2,046 MB to 46 MB, with some of the tree left.

Of three earlier runs with fewer faults, those at 4e69b47 and 473561f broke no rule. The one at 654eb9e gave **one wrong error** (finding 10). fsck was clean after it.

### A lost majority

At ad0f61f, last of all, [the runbook](../../docs/runbooks/meta-majority-lost.md) was followed twice after a loss of power on all four metadata servers. Each time `meta2` came back on an older disk, and was salvaged first.

| | `meta1` lost, with idle mounts | `meta1` and `meta4` lost, under load |
|---|---|---|
| Partitions without a majority | 8, each with a survivor on its own disk | All 16, and four had only the older copy |
| `meta salvage` on `meta2` | It took none, named the servers with later copies, and failed. | It took those four, named `meta3` for its other eight, and failed. |
| On the servers that it named | It succeeded, and `catching_up` emptied. | The same |
| `fsck --repair --verify-data` | Exit status 0 | Exit status 1: it mended or reported 86 problems, and named 25 damaged files. A second fsck exited with 0. |
| Read back | Nothing was lost, even of 20 s of load since the older copy. | What had not been touched since the older copy was exact. Only the 25 named files gave `EIO`. |

The second salvage lost confirmed changes, as the runbook says it may. Of the files touched since the older copy, 760 were gone and 80 were as they had been earlier. None had bytes that it never had.
It also left 27 renamed files under two names, and 29 entries in `/lost+found`. The load outlived its mounts by 13 s, and some 650 files that it then tried in vain were held only to the weaker rule for touched files.

## Findings

| | What | Now |
|---|---|---|
| 1 | `stat` gave a stale size while a truncation was under way on the same mount: 119 of 9,884 tries. | Narrowed: none of 4,543 at 520e282. [posix.md](../../docs/posix.md#reading) admits the instant that is left, and the judge does not excuse it. |
| 2 | Renaming a busy directory held up changes to unrelated files for 1.2 s. | Fixed in be35aa8 |
| 3 | `paddock bench frames` refused `--rate`. | Fixed in 9799417 |
| 4 | Removing a tree that was in steady use took 9 s. | Not fixed; the README says so. |
| 5 | Deleting a file that a frozen mount had cached held up publishing in the same directory for up to 3.1 s. | Not fixed; [caching.md](../../docs/caching.md#what-it-costs) says so. |
| 6 | Two racing renames of a directory both succeeded. This was found by reading the code, and not by the audit's load. | Fixed in 2c7473e. A loser whose kernel holds a stale target is untested. |
| 7 | After an outage of 12 s, calls on shared subjects took up to 33.9 s. | [Fixed](../bugs/before-f7c9a75.md#an-outage-was-followed-by-a-second-wait-as-long) |
| 8 | `open` with `O_CREAT` gives `ESTALE` if another node makes the name a symbolic link meanwhile: 120 of 3,335 tries in a tight loop, at 05a37c9. | **Narrowed** in a64401e and 6eb101a: none of 12,247 in that loop. The scramble met it once in the eight runs since. [posix.md](../../docs/posix.md#names-and-attributes) admits it, and the judge does not excuse it. |
| 9 | A change of leader starts a dead mount's lease again. With the leader killed 8 s after the mount, the fence took 18.8 s at 05a37c9, where 15 s is the aim. Changes to what such a mount had cached have waited 7.7 s, not 4 s. | **Not fixed;** the documents now say so. |
| 10 | A `rename` whose source is gone gave `EISDIR`, not `ENOENT`, with no fault. | Fixed in 60a4559: the recorded calls failed 40 times of 40 before, and none of 40 after. |
| 11 | After a mount had been cut off and fenced, a file that it had open for reading gave `ESTALE`, still 0.2 s after the cluster was whole. | **The rule was wrong**, and [has been replaced](#the-rule-that-was-replaced). |
| 12 | After rot in its journal, a block server restarts with wrong bytes that it takes for held. It logs nothing, and `catching_up` empties, though [data.md](../../docs/data.md#limits) says that it is refilled. Until a reader or the scrubber meets them, those pieces have one sound copy: 1,940 of them with seed 26010. No reader got wrong bytes. | Fixed in afb55d2 and 3341bab. Where a full disk leaves no room to rewrite the journal, [data.md](../../docs/data.md#on-the-disk) says that the server refuses a disk with such damage. The audit does not try that. |
| 13 | `scrub --repack`, which was said to run at full speed, took 42 s for 6,400 files of 9 KB on idle separate machines, 3 ms apart. It had not finished 107,000 files of all sizes after 300 s, nor 82,000 at a56a2ff. | **Much faster** since f6f0445. At ad0f61f, on idle machines 3 to 5 ms apart, 6,400 such files took 4.0 s and 80,000 took 37 s. 144,000 files of all sizes, with 2.8 GB, took 285 s of the 300 allowed. All were read back. |

Finding 12, with no load:

1. Write 100 files of 300 KB. `paddock info` names their servers, A and B. Note where the bytes end in the second MiB of A's `arenas`, which is its journal.
2. Drain A and undo it, and then B. So A drops the arena, and gets it again.
3. Kill A, spoil the eight bytes before the noted place, start it, and wait until `catching_up` is empty.
4. `paddock scrub --once` repairs 54 extents, where there should be none.

At 3341bab and 3d4220e it repairs none. Nor does it when the rot is put at each of twelve places along the journal in turn. Before the fix, six of the twelve left bad copies.

Finding 10, in an empty directory, through mounts A and B:

    A  mkdir a
    B  create b
    A  renameat2 a/../b, a, RENAME_EXCHANGE
    B  open a/          ENOTDIR
    A  unlink a
    B  renameat a, ./b  EISDIR, though there is no a

## The rule that was replaced

The judge excused a hurt mount's errors only until the cluster was whole. But a fence must free what its mount held, and an unlinked file that has been freed cannot
come back. The error is no wrong answer, it falls on the fenced mount alone, and [posix.md](../../docs/posix.md#reading) states it.

So 1798126 allows [that one error](../../audit/README.md#the-promises) to outlast a fault. A review by somebody else found the new rule too loose where faults overlap, and a95dcf3 tightened it.
Both records of 4103fe0 were then judged again, with the same verdict. The rule is as strict as the old one in all else, except that in a scramble it cannot tell whether the file still had a name.

A second review found that a95dcf3 closes the first one's three cases, and loosens nothing in the judge. It left a gap in the recorder: after `ESTALE`, a held file's name is looked up
before the read's end is noted. So a fault that begins during that look-up would excuse the error, and a look-up that fails for any reason counts as no name.
Seed 7741 did not rest on the later end: it also passes with each of its 372 such reads ending where it began.
a79e2ed closes both: the end is noted first, and only `ENOENT` counts as no name. Seeds 30808 and 48779 and the runs of upkeep had that change.
A third review found that it only tightens: an earlier end overlaps fewer faults, fewer files count as having no name, and no other call's end is moved.

The record of finding 11 does not show when its file was opened, or whether it had a name, so that run stays a failure above. Held files were added to settle the matter.
In the two runs at 4103fe0 their re-reads gave `ESTALE` 719 times, and every such file had been unlinked.

## Stalls

The longest call on a mount that was not hurt.

| On an overloaded machine | At ce0d314 | At 53a24b0 | At cbd4f41 | At e2cc564, the worse of two runs | Stated |
|---|---|---|---|---|---|
| Publishing, with a metadata server killed, paused, cut off or on a wrong disk | 0.9 s | 0.9 s | 0.7 s | 1.0 s | under 2 s |
| The same for a block server | 1.0 s | 0.8 s | 0.8 s | 1.0 s | under 2 s |
| Publishing, with a mount killed, paused or cut off | 0.2 s, and 1.2 s in `one-of-each` | 0.3 s, and 1.3 s in `one-of-each` | 0.2 s, and 1.3 s in `one-of-each` | 2.9 s, and 5.1 s at f956d22 | 50 ms for 99%; see finding 5 |
| A change to what such a mount had cached | 5.9 s | 7.7 s | 5.0 s, and 6.9 s in `one-of-each` | 7.9 s, and 9.4 s at f956d22 | 4 s, and 2.5 s for a directory; see finding 9 |
| Until its locks were taken by others | 10.4 s | 10.6 s, and 12.8 s in `one-of-each` | 11.0 s | 12.1 s | 15 s |

At ce0d314 the 5.9 s was during `nap-mount`. A change to a shared subject took up to 4.5 s beside a single server's fault, and 3.0 s with none.

At 53a24b0 the 7.7 s was a change to the busy directory during `kill-mount`. No server was hurt then, so finding 9 may not explain it.
A change to a shared subject took up to 4.2 s beside a single server's fault, 6.5 s where it spanned `bounce-mount` and `pause-block`, and 2.8 s with no fault.
At cbd4f41 it took up to 4.7 s beside a single server's fault, and 2.7 s with none.

A call that spans two faults counts beside both. Three runs showed a change of 17 or 18 s in that way, each on the very mount that the second fault paused.

## The command line

At 4e69b47 a script went through what outside scripts rely on: the flags of `up`, the fields of `cluster.json`, `status`, `fsck` and `scrub`,
restarts from `argv`, `down` with paused nodes, and fsck's exit statuses.

At 878c971 and just after, `make demo` and the README's cluster worked from a fresh clone with empty caches, as root and as an ordinary user who may open `/dev/fuse`.
At a4c5d52 so did the documents' commands for credentials, the scrubber, `top`, `info`, `bench`, and adding, draining and removing servers, except that `bench` failed
on a mount that had been fenced an instant before. At 6eb101a `make hosts`, `make torture` and the runbook for a lost majority worked.
Not tried: systemd, fstab, `compare/`, `make test` and the rest of `make check`.

## The judge can fail

- `--faults rollback` at 7ff151d, which loses confirmed changes on purpose, gave 1,608 `durable` and 107 `linearizable` findings.
- With one host's times moved by 40 ms, a record passed with `--skew 100ms` and gave 71 findings with `--skew 0`.
- `--faults stop-mount` at 520e282, where an unmount could still publish part of a write, gave 20 `whole` findings.
- Two FUSE loopback mounts of one directory, which cached for 1 s, gave 215 `as local` findings, and stale inputs.
  When they turned `O_EXCL` into `O_TRUNC`, 60 creates had two winners and 3 appends were lost. When a lost race gave `EIO`, the scramble met it 15 times.
- At a4c5d52, before 6e9c186 and b9dcf9a mended it, files that were being rewritten showed zeros: 6 `whole` findings in 80 s.
- With its fences and silences struck from the record, seed 2201 gave 189 `no error` findings.
- `go test ./audit` has 44 small histories, guilty and innocent.

## What is not checked

[README.md](../../audit/README.md#the-promises) has a list: above all the rates and times of the target, and the refusal of a write by token. These promises are not checked either:

- **Durable:** the syncs of any code after ad0f61f, since SIGKILL loses no unsynced write.
- **Linearizable:** mounts with `--no-cache`, other than one at ad0f61f, and that directories moved into each other at once make no loop.
- **Fenced:** a mount whose clock jumps, `fcntl` locks, and that a fenced mount's writers keep failing.
- **Honest:** that a call fails with `EIO` after `--patience`, and that a partition without a majority stops only the calls that need it.
- **Repairable:** most kinds of repair, and a repair that is killed. fsck had something to mend only after a salvage.
- **No amnesia:** more than three replicas, and the [known gap](../../docs/store.md#no-amnesia). Every copy that lacked only its last second was noticed, and all other servers were up then.
  So these runs do not show that such a copy cannot outvote a running replica, nor what follows `confirmed changes are lost`.
- In a salvage: `vouch`, a survivor that was draining or lost, doing without a later copy, and an older copy of partition 0.
- A block server on a raw device, or on a host whose disk is full. So these runs meet neither case, though the code for both has changed lately.
- That a scrub carries on from its cursor after a crash, that a metadata server's replicas are rebuilt unasked, and failure domains of several servers.
- A metadata leader that is lost at the instant when a replica leaves, other than by chance. So these runs say little of the last fixes before a56a2ff.
- A founder that leaves, and a mount that joins for the first time.
- That a signal ends a call that waits, that a mount keeps to its `--memory`, and that a revocation survives a loss of power.
- Power loss on a full disk or a raw device, or beside rot. No loss of power here tore a 4 KiB block.
