# Reviews

## The home-made protocols

A reviewer who did not write the code read these, looking for an order of events that loses confirmed data or gives a stale or wrong answer.
It was one reading, not a proof. It found three narrow bugs, and no way to lose confirmed data. Each bug has a test that failed before its fix,
and an entry in [bugs.md](bugs/before-f7c9a75.md).

| Part | Orders of events that were followed through | Found |
|---|---|---|
| Grants, and the mount's cache | A recall that overtakes a fetch. Lost replies. Marks removed beside a fetch. Polls and fetches at a deposed leader. A part that is prepared in one term and finished in the next. | A suspended leader could extend a window. |
| The kernel's caches | Recalls against replies on their way. Loans against windows, pauses and goodbyes. Pages kept across opens. | A recall that overtook a look-up was lost. |
| Clocked reads | Transfers of the lead, changes of members, pauses, replicas with new identities. | Nothing. |
| Fences, seals, sweeps | Lost and late tenures, publications that straggle past a seal, a sweep beside a hand-on, a move beside a writer. | Nothing. |
| The census | Late reports, creates under way, opens from the cache, a deposed leader, a fenced reader. | A half-freed file read as a shorter one. |
| Commit across partitions | Inquiries before, during and after the decision, in any term. Late prepares. Views and snapshots beside prepared parts. | Nothing. |
| Witnesses | Old, empty and twice-started disks. Crashes between raising a mark and recording it. | Nothing beyond what `docs/store.md` excepts. |

Not read: the block server's journal and disk format, the transfer of Raft snapshots, salvage, file locks, and the checker.

Four assumptions were unstated, and are now in the pages on [caching](../docs/caching.md), [POSIX](../docs/posix.md) and [the store](../docs/store.md):

- The kernel's timeouts stand still while its machine is suspended.
- A caller that does not run for half a second after a reply may see a file's old size, and not only a directory's old name.
- A change that failed with `EIO` may still take effect later, while its epoch lives.
- The disk copy that witnesses cannot detect lacks a second of *writes*. On an idle server it may be much older than a second.

## Tests that their authors changed

The same reviewer checked whether each change left the test as strict, and whether the test or the system had been wrong.
Where a test was changed before its first commit, only its author's account of the original exists.

| Test and change | As strict? | Verdict |
|---|---|---|
| Seeded schedules: a mount's patience went from 1.5 s to 2 s. | **No.** | The system was slow: it lent the kernel names too readily, which has been fixed. **Restored.** |
| Seeded schedules: a fresh, patient mount did the final deleting. | **No.** It no longer showed that a mount which lived through the faults could. | The same cause. **Restored**, keeping the added demand for empty disks. |
| Seeded schedules: in that same commit every seventh seed lost its cache, including 98, which had failed. | **No**, for those seeds. | Kept, since `--no-cache` needs schedules too. Seeds 1 to 1,500 pass with the cache in all of them and both of the above restored. |
| `TestRandomCallsGetTheLocalFilesystemsAnswers`: seeds on two mounts keep no files open. | **No.** | **The test was right, and the system is not fixed.** With the files open, 1 seed of 200 gave `ESTALE`, and did not repeat. It fits the gap that `docs/posix.md` admits under moved directories. Restored later, with the fix. |
| The same: `side.openUp`. | Yes. | The test was wrong. It could settle a call with two faults only as root. For root nothing has changed. |
| The same: 4 seeds of 1,500 calls became 6 of 500. | Half the calls. | Not made to hide a failure: the first size passes, with files open. |
| `TestALostServerThatReturnsGivesUpWhatOnlyItHas` waits for the server to be up. | Yes. | The test was wrong. Without the wait it checks before the leader has heard that the server is back. Every copy must still be whole. |
| `TestACopyThatIsDownNeitherHoldsUpADiscardNorMissesIt` picks its victim differently. | Yes, by the account. | It now cuts off the fullest server, and fails unless the next fullest gives up the file's bytes. |
| `TestReclaimingSurvivesAPowerCutAtAnyStep` waits for the restart. | Yes, by the account. | The test was wrong to ask a server that it had turned off. It fails if no cut happens. |
| `TestACommitAcrossPartitionsIsWholeOrAbsentWhereverItIsStruck` begins once every leader serves. | Yes. | The test was wrong: its strikes came before the commit. It still demands both outcomes. |
| The store's chaos test slows only the log's syncs. | **Narrower.** | Other delays stop virtual time inside Pebble, so the original could not run. Slow flushes go untested there. |
| Sabotage of the block server's sync expects other words. | Yes. | The same scenario must still fail, and for lost data. |
| `sim.Run` overlooks one goroutine that Pebble leaks after a failed compaction. | **Slightly less.** | The leak is the library's, and is real. It is matched by its function's name, and any other still fails. |
| `TestPublicationHeld…` demands that each late publication be refused as fenced. | Stricter. | The test was wrong: it only counted them. |

### Later changes

A second reviewer, who wrote none of these, checked them in the same way.

| Test and change | As strict? | Verdict |
|---|---|---|
| Under `-race`, each test on virtual time has its own process and one thread (`internal/bubble`). | Yes in seeds, limits and checks. **Narrower** in one way. | The failure was the detector's own crash. A planted race, failure and deadlock each still failed the package. `make test` repeats these tests on several threads, but without the detector, so a race on a path that only several threads take can escape it. |
| `check` and `reclaim` use two threads. | Nearly. | Done for speed. They meet fewer orders than on many threads. |
| `TestRandomDamageIsRepairedAndSparesOtherFiles`: 40 seeds became 20. | **No.** | It hid nothing: seeds 0 to 199 pass. **Restored.** |
| The scrubber's test of each damage became part of `TestEachKindOfDamageIsFoundAndRepaired`. | Yes. | Every check of both is still made, and the repair after a scrub is now checked too. Damage that the scrubber mends is planted again for fsck alone. For other damage, fsck's repair now always follows a scrub that mended nothing. |
| `FuzzAMountCannotStopTheServers`: the bystander empties its file if it is too long to append to. | Yes. | The test was wrong: any mount may set that size, and `EFBIG` is then right. No other case is excused, the append must still succeed, and the seed is kept. The fuzzer's other failure was fixed in the system. |
| `TestRandomCallsGetTheLocalFilesystemsAnswers` keeps files open on two mounts again. | Yes. | **Restored** in 86fbc2d, with a change to the mount. This supersedes the verdict above. |
| Seeded schedules kill those still running after the last allowed failure. | Yes. | The test has failed by then. |
| The torture sleeps with `wait.For`, and `TestRecallWaitsOutALoan` shares a function. | Yes. | No duration or check changed. |

## After the round of speed work

A third reviewer, who wrote none of it, read what changed after `3bc6a68`. It found five bugs, all in the mount ([bugs.md](bugs/before-f7c9a75.md)). The other rows are a reading only.

| Part | Orders of events that were followed through | Found |
|---|---|---|
| Answers at the commit | Every reader of the state: gets, scans, cold counters, snapshots, inquiries. A window that ages beside them. A term's start and end. | Nothing. |
| Zeros ahead of the journal, and of pieces | A crash during recovery. A journal that is used again. A full disk. | Nothing. |
| Shelves | Creates, repairs and prepared parts beside a fetch. Fetches that cross each other and recalls. The last holder leaving. Elections. Names lent from a shelf. | Nothing. |
| Preludes | Each kind of file under each belief of the kernel's. Links, stacked filesystems, calls that the kernel refuses. | Four bugs. |
| Node ids, twins, visitors, sizes | Moves beside look-ups. Waits under the kernel's locks. A stress on two real mounts. | Zeros after a truncation elsewhere. |
| Pooled bodies, earlier reclaim | Who keeps bytes after a free. Rounds that overlap. | Nothing. |
| Replacing a lost server | Two lost at once, a mistaken leader, a return in the middle of a move. | Nothing. |

The stress also got `ESTALE` from about one `link` in a thousand, and from a few creates, when other nodes changed the name twice during the call. It did so at `3bc6a68` too, and is now in [posix.md](../docs/posix.md).

| Test and change | As strict? | Verdict |
|---|---|---|
| The load asks `fsync` why a write was short. | Yes. | The test was wrong: Linux hides that `ENOSPC`. Any other reason, or none, still fails. |
| Full disks excuse only `ENOSPC`, and not from reads or deletes. | Stricter in the simulation, which excused any error. | The torture had no full disks. Its main job is excused more coarsely: any `ENOSPC` in such a round, and if it cannot plant its inputs that round goes without it. |
| The torture deals its faults from a deck, and has twelve more kinds. Disks are on FUSE. | Yes in its checks. **Thinner** for each old kind. | Kills, pauses and pairs of servers' faults come less often in a minute, so a run must be longer to be worth as much. `--faults` with the old kinds gives them alone, on plain disks. |
| The torture's scrubber may find a bad copy after rot. | Stricter. | The test was wrong: a report with findings did not decode, so the rule could never fire. |
| Seeded schedules have more faults, always end with empty disks, and excuse the scrubber only for what was planted. | Stricter. | Both old endings remain, as often as before. A seed now means another schedule, so older seeds in this journal need their commits. |
| `TestReadersOfAStillFile…` reads on until the size is admitted. | Stricter. | With the longer grace it would have stopped before the moment of danger. |
| `TestAWriteIsWhollyVisibleOrAbsent` made all its calls with `pwritev2`. | **Narrower.** | It hid nothing, but no longer tried `writev`. **Restored.** |
| `TestAStatWaitsOnlyFor…` became `TestAStatBesideATruncation…`. | Stricter. | The old one tested a wait that has gone. The new one checks the answer, on real mounts. |
| `TestWritesOverTooManyExtents…` demands a refusal, where it allowed a prefix. | Stricter. | The promise grew, and a test in `client` kills the mount in the middle. |
| Two tests of reclaiming wait a second before they measure the disks. | Yes. | They had become wrong: the release of primed chunks passed for freed space. The baseline is now lower, and the bounds are the same. |
| `TestABusyServerTrimsSoon…` takes its second arena's chunk before it measures. | Yes. | Both outcomes are still demanded, so nothing else can pass for a trim. |
| Random calls: `usesHeld`. | Stricter. | `86fbc2d` restored only the four files that are opened at the start. Two mounts now open files all over the tree again. They do not compare what is done *through* those files, which rightly may differ before a sync. |

## The last changes

A fourth reviewer, who wrote none of them, read these at `a64401e`. Each finding failed a directed test, and was not fixed at that commit.

| Part | Orders of events that were followed through | Found |
|---|---|---|
| Short reads of pages (`6e9c186`, `b9dcf9a`) | Shrinking twice, visitors that sleep on the read, a size that is forgotten. | **Zeros for data.** `sizes` forgets a file once 16,384 others have been used, even if it is open. A truncation elsewhere, beside renames here, then gave zeros to 19 of 20 `sendfile`s and 2 of 20 `pread`s, and to none while the file was remembered. |
| An open's retry (`a64401e`) | Retries that go elsewhere or never come. Other threads at the name. `O_EXCL`, `O_NOFOLLOW`, special files. | No wrong answer, but `ESTALE` remains: in 125 of 2,000 opens whose path leads through a link to the directory, and in 11 if the link points out of the mount. The plain case had none. |
| Shelves on the way in (`6aba8b0`, `7c2ac34`) | Fetches side by side, recalls that overtake them, a watch that ends under them, notices that are skipped. | Nothing stale. **An endless look-up, after damage:** if a cached entry names a directory whose inode is lost, and the parent's inode is not cached, `Walk` and `enter` call each other for ever. |
| Stems in the window (`b38d28d`) | Short keys, stems that end in `0xff`, ranges over several stems, generations that are used again. | Nothing, by reading. |

| Test and change | As strict? | Verdict |
|---|---|---|
| The audit has relays, a scramble, still inputs, refills and more races. | Stricter. | The judge lost no rule. After seed 11 failed, the system was changed, and the audit only gained a race that aims at that failure. |
| It does not judge the offset of an append that had no lock, or count one among the locks that a fault frees. | Yes. | Only the new kind of append is meant. It must still be whole, and there exactly once. The count is a figure and not a rule. |
| Half of its paths are absolute, and their errors become `ENOTCONN` once the mount has gone. | Yes. | That is still an error, excused only on a mount that was hurt. Garbled data is never excused. |
| Its one calm refill became many, each opened just before it is rewritten. | Yes in its check. | It meets the moment more often, but no longer reads one still file without a break. |
| A quarter of the load's libraries rest for 10.2 s, and not 3.2 s. | Yes in its checks. **Thinner.** | They now reach the fetch on the way in, but fewer are visited in a minute. |

## Three commits after those

Another reviewer, who wrote none of them, read these at `e7faf05`.

| Commit | Verdict |
|---|---|
| `e7faf05`: an impatient mount may try its last deletes twice. | **Looser, and the fault was the system's. It was reverted.** It excuses any one `ErrUnavailable`, whether or not a leader changed or a mount died. |
| `654eb9e`: a slice ends with its disk, and a wrong date is no refusal. | Nothing, by reading. A slice that is cut short returns no findings. A certificate that is out of date still fails the handshake, and only the kind of error differs. |
| `b3ab725`: a repack stops where the arena ended. | No loss, by reading: the bound only chooses which pieces move. It trusts the first copy that holds anything, so one that lags makes a repack skip pieces silently. It has no directed test. |

Seed 7307980 failed 10 of 25 repeats at `b3ab725`. A trace of the watches shows that no mount had died. One of `mount2`'s lapsed at 9.50 s, and put off its goodbye until
its loans had ended, at 11.48 s. The mount was unmounted cleanly at 11.16 s. That cancelled the wait in `watch.run`, and `Cache.Close` no longer knew the watch, so the goodbye
was never sent. The leader of 13.3 s inherited the mark, and waited a whole window. With a trial change that sends that goodbye on closing, the **old** test passed 100 of 100 repeats.

A mount that really is dead, and a change of leader after it, could still outlast the old test's wait, as documented. An excuse for that should require both.

## Proved rebuilds, and silences across elections

Another reviewer, who wrote none of them, read these at `4103fe0`. No test or judge had been made weaker since `72a6174`.

| Commit | Verdict |
|---|---|
| `c148fb0`: a lost server is kept until its successors are proved. | No loss, but two regressions, each now fixed with a test. **A partition with no leader stopped all healing:** a proof waited for it without end, ahead of the arena's rebuild. Proofs now come last, and give up. **An arena stored by an earlier version was never dropped,** because its bytes were compared with an encoding that has one more field. |
| `0bd766f`, read later: every drop is checked. | No loss, by reading, and its reworked test is as strict. While a partition has no leader, each move of a drain now holds one of the healer's workers for a minute, and rebuilds queue behind those. |
| `12d598f`: a new leader counts on from a silence. | No live mount was fenced in 54 simulated outages that began when four fifths of its lease had gone. One that renews in the last tick of a term, or while the log is stalled, is still on record as silent, and may get only a quarter of a lease from the next leader. |
| `f956d22`, `a5cdb35`: goodbyes on closing, and the healer's bell. | Nothing, by reading. |

Left as they are, from reading: a proof that fails reads its arena again in every pass, at no limited rate ([since fixed](bugs/before-f7c9a75.md#three-that-reviews-had-left)). While all of an arena's listed copies are down, its proof names a file as corrupt.
And a removal waits for an idle writer to seal once no listed copy saw its tenure. `TestABlockServerIsDrainedPutBackAndRemovedWhenDead` meets that by chance: it took 3, 156 and 156 s, and a fourth run was cut off at 120 s.

## Padding, ends and second tries

A reviewer who wrote none of them read `dbb085f`, `4103fe0`, `0303136` and `60a4559`. Cached readers and `stat`s then ran beside appends, `O_SYNC` writes, truncations
and allocations, from either of two mounts, on this code and on `72a6174`. Memory maps and `sendfile` were not stressed. No existing test had been loosened.

| Finding | On `72a6174` too? | Outcome |
|---|---|---|
| **Part of a write, and then an end of file.** A file that shrank to whole pages, or to nothing, kept its old padding on record. Its next growth was held back there, within another node's write. | No | Fixed, with a test that failed first. Beside constant truncations elsewhere, the slowest `stat` now takes about six admissions, where `72a6174` took three. |
| **The same, from a write that overwrites and extends.** The old length is kept for half a second, with the new bytes. | Yes | Not fixed. [docs/posix.md](../docs/posix.md#reading) now states it. |
| A read waits 4 s beside truncations and direct writes on its own node. Every visitor of `lowerSize` sleeps on the page that is being read. | Yes | Not fixed, and stated. Giving up sooner could let zeros through. |
| A `stat` waits for an admission when its own node extends a file by `ftruncate` or `fallocate` beside cached readers: 30 of 12,087. | No: 0 of 20,626 | Not fixed. The new size is probably seen just before `extended` hears of it. |
| Zeros for bytes that the reader's own node is cutting off: 3 times in about 41,000 changes. | Yes: 4 times | ext4 gave them too, 13 times in about 43,000. |

Truncations on the other mount gave no zeros, and no size of a growing file went back. The second tries and the rename's prelude showed nothing, by reading.

The test of a busy log excuses an end within a line during an append by the reader's own node. That is fair: it is the stated exception, it covers only a read that overlaps such a call,
zeros are never excused, and `72a6174` fails in the first round. But it is wider than what ext4 does, where such an end lies only within the write that is under way.

A reviewer who did not write it checked `1798126`, which lets the audit excuse `ESTALE` from an unlinked file that a mount had open at its fence: the old rule was wrong,
since the design has a fence release such files and the job spares only the other mounts from errors, and the change eases no limit, timing, seed or workload.
Counter-examples with another mount, another error, the read-back, short silences or an unlink during a later fault were all convicted, but as committed the rule is too loose where faults overlap,
because any fault that overlaps the fence, even another node's, extends the time in which the file may lose its name (`audit`'s own faults never overlap, so their verdicts stand).
It also takes a file to be nameless in a scramble, and after a held file's unlink has failed, and excuses a record that gives no time for the open.

## Snapshots, hand-overs and the gate

A reviewer who wrote none of them read these six commits, and found no lost data, wrong answer, deadlock or state that never ends. This was by reading, with no load and no mounts.
The directed tests of the first three were also run once each way: they pass, and fail with the fix taken out.

| Change | Finding |
|---|---|
| `cbd4f41`: one snapshot at a time. | Every stream reports to a replica that still leads, so no follower is left waiting. A stale success only makes Raft probe, and never counts towards a commit. A new term now waits for the old term's stream, for up to 30 s a chunk if the receiver answers pings but its disk has stalled. |
| `e2cc564`: a hand-over is put off. | The locks that `Busy` takes are never held across a wait, and an unwell or leaving leader does not ask it. `deferredAt` outlives a lost term, so a server that leads again 10 to 20 s after it was set hands over at once. A reader that died within 1.5 s of its last poll is not noticed either. Both only start the wait again, as before. |
| `8d7ea1f`: a close waits after a drop. | Sound. A door that is kept for its writes stays in memory until the next drop of that arena, or a restart. |
| `268584f`, `ae12039`: the age of a tenure, and the padding of a file that shrank. | Nothing. |
| `a888bc7`: a mix of block servers' faults. | An ordinary seed makes the same draws in the same order. No limit, test or judge was eased. |

## Requests to seal, the second look, and the torture's timers

A reviewer who wrote none of them read these changes at `434fe38`, and tried to break each. None lost data or gave a wrong answer.

| Change | Finding |
|---|---|
| `0f897e9`: a writer is asked to seal. | Safe. Directed tests show that it first publishes what it holds, that the request outlives a leader, reaches a writer for upkeep, and covers a grant that was lost, and that a busy writer does not keep changing arenas. Old and new replies decode both ways. **But the wait does not always end.** If a writer's last request stored a tenure and then failed, as on full disks, it knows no token that high. While it stays idle, a dead server with a copy of that empty arena is never forgotten. That was so before, too. Fixed in `dae264d`. |
| `ce0d314`: the scrubber's second look. | A loss is reported once the missed server is abandoned, or comes back empty. **But rot elsewhere can be hidden.** While a piece is on no listed copy and its missed server is away, the healthy servers are taken for silent, and the rest of that slice goes unread in every pass. Before this commit only the absent one was. Fixed in `dae264d`. |
| `dae264d`: those two fixes. | The failing tests now pass. A grant that arrives after its tenure was sealed is not used, and the write goes to another. |
| `53a24b0`: `lowerSize` changes a copy. | Sound. `raiseSize` changes nothing after its visitors start. The tests of appends and truncations on real mounts passed twice under the race detector. |
| `d83cbca`, `8dd1981`: the torture's timers. | As strict as before: they add one goroutine, and touch no limit, fault, seed, load or judge. The diagnosis agrees with the source of Go 1.26.8. |

A small program that stops the world beside two threads that block on pipes froze twice for 60.0 s in 261,144 stops, on the unchanged runtime. With a 20 ms sleeper, none of 4.7 million stops took over 21 ms.
With the race widened and the ladder of timers, none of 344,166 took over 31 ms.

A freeze also ends when the overlooked call returns, so a long one needs a call that waits for its own process, or for ever. By reading, the servers' calls to the disk are not such, and the audit, the benchmark
and the torture's load call on other processes and keep many timers while they are timed. A mount's reads of `/dev/fuse` are such calls. The tick of `fitProcessorsToLoad` is no guard, since that goroutine stops the world itself:
with the race widened, a program with only such a tick froze for a minute or more in two runs of five. A mount is saved by its lease's and its heap's timers, of a second each.
Real servers and mounts on the widened runtime wrote and deleted 36,077 files in two minutes, and none took 0.3 s.

## Withheld chunks, and probes of suspects

`afb55d2` cures what it set out to. Random writes, discards, drops, restores and losses of power, with rot anywhere in the journal or in one head, left no wrong byte held in 180 runs.
The commit before fails ten seeds of ten. No chunk was leaked or freed twice, and disks written by the commit before lost nothing. Directed tests found three faults, all open at that commit:

- **A drop needs room before it gives any.** If a neighbour has filled the host's filesystem, the rewrite never starts, or it starts and every sync waits behind it. The commit before gave the room back.
- **The older head can outlive the withholding.** After a loss of power between the two heads, the chunks are free at once. Rot in both the newer head and the journal then brings the copy back: 6 random runs of 60.
- **A forgotten hold comes back.** `forgetUnplaced` changes only memory. If the cell is placed again and the server restarts before it is refilled, the journal's old record passes for those bytes.

All three are fixed in the next commit to `internal/block`, and the reviewer's tests of them pass. With no room for the rewrite, the chunks are now given up early, and damage before the rewrite can then do its old harm.

`1f39fc6`, the reader's probes, was only read. We found nothing wrong.

### Without any damage

`3341bab` lost nothing. Five writers appended, restored, discarded and dropped among forced rewrites, on a roomy disk, one that a neighbour kept filling, and a small device. In 450 runs, with 5,400 losses of power
and about 15,000 rewrites, no confirmed piece was lost, no chunk was freed twice or leaked, and every volume came to rest. `crowd_test.go` keeps the check of the pieces, and fails if the head moves early or a drop frees its chunks twice.

**A rewrite can still stop a server whose raw device is full, and stop it again after a restart.** A discard inside held bytes is one record, but is restated as two, so a rewrite can need twice the journal's length.
`hasRoomToRewrite` asks for that length and two chunks, and a rewrite that the journal's growth calls for asks nothing. On a full device of 16 MiB, 170,000 scattered discards and a drop now end in `ENOSPC`,
which they did not before `afb55d2`. With 200,000 no drop is needed, and that fault is older. A rewrite now begins only if the index, as it would be restated, fits.

## The milestone, batched trims, and late servers

A reviewer who wrote none of them tried to break these changes. None lost data or gave a wrong answer. Each of the three fixes has a test that failed before it.

For the block server, four writers appended, restored, discarded and dropped, mostly beside a neighbour that kept filling the disk. The server was killed or lost power at a random sync, hole or write of a head or milestone,
12,000 times, among 4,254 milestones. Copies of each disk were then damaged in one head, in the journal, or in both. This test convicts a server that ignores the milestone, that trims a cell which is queued again, or that forgets a claimed one.

| Change | Finding |
|---|---|
| `98f5933`: the milestone. | No sound disk was refused, no server stopped, and no damaged disk held wrong bytes. One damaged head alone was enough for a refusal in 5 cases of 24,000. A disk of an older release has no milestone, by reading. |
| `b4d8329`: batched trims. | No hole came ahead of its discard, and every volume came to rest with no page leaked. No test held that a claimed cell is trimmed later, and one now does. |
| `3d4220e`: room for a rewrite. | Sound, but **a full raw device could still stop.** Its reserve went by the journal's length, not by what discards can add. With 4 GiB of 4 KiB pieces deleted in random order, it failed after 420,000 of 1,046,528. A device now keeps a 64th back. |
| `ea2b2a7`: late servers. | No write failed among disks that kept changing speed. **But where the late server could not be done without, no spare was ever lent:** 16 arenas in ten minutes, where one or two do. Fixed. Not fixed: when another server dies, the writer is sent back to the late one, and stays until its tenure or the shunning ends. The stall grew only by that disk's 0.1 s. |
| `ea49b3c`: a damaged arena record. | **`status` named the arena only while another was pending.** It now counts as pending itself. |
| `96cbcd9`: a merge around a bad sector. | By reading: it still fails while any byte is lacking. Two things are left. A server of an older release ignores `Unreadable`, and keeps asking for that page. And unpublished bytes that the leaving copy cannot read are no longer compared before it is dropped. |
| `fa603b2`, `d6d383c`, `5dc9c19`, `aa3fd20`, and the refactorings from `cbfb8db` to `fff3685`. | Nothing, by reading. No test was eased, nor by the torture's new fault and duels. |

## Two votes, and a leaver's stay

`9e726d6` lost nothing. Random drains, drains called off, crashes, cuts and 223 lost or older disks, which never waited for health, left all of 422,000 confirmed writes in place and nothing stuck. That was 45 seeds, with 1, 2, 3 and 5 replicas.

- **The leaver's stay did not close its hole under load.** If the leader's sync is slow, the leaver can get later entries that the other two miss, and then will not vote for them: 5 timings of 20. The reviewer wrote the cure, and the first author checked it.
  It commits only an entry whose index and term are those of a committed one, and it ends only the campaign of a replica that lacked that news.
- **A salvage can take a leaver's old copy**, and a server that is removed within its stay never deletes its own. The runbooks said so, and a salvage now [looks for a later copy](bugs/before-f7c9a75.md#a-salvage-could-choose-an-old-copy-over-a-whole-one).

`94b847a`, `48c25b4` and `6730cb7` were read, and we found nothing wrong. Nor did we find why [a server never caught up](bugs/before-f7c9a75.md#a-metadata-server-on-an-older-disk-never-caught-up).

## The audit's full block server

When `full-block` failed with seed 7152, a reviewer who did not write its replacement replayed the server's journal, and found the test at fault: the server restarted with 37 MiB of its 32, but its first commit discarded 17 MiB, and it never again held 21.
It was rightly not called full, and rightly lent no new arena, since [lending](../docs/data.md#the-life-of-an-arena) goes by free space and the others had far more.
The replacement first waits until the server holds 64 MiB and keeps every limit and demand of the old test, though neither checks that the server stays full for all of its 15 s.

## A move in one call, a salvage, and the torture's drive

A reviewer who wrote none of these changes tried to break them.

| Change | Finding |
|---|---|
| `f6f0445`: a move in one call. | Nothing. Calls were refused or failed after taking effect, and each was run four more times, up to 33 s late, among overwrites, deletes and power cuts. In 100 runs, with 76,000 late calls, no byte was wrong or leaked. The fence refused half of them. The new speed is no new case: it is how a move always ran where one server led both partitions. |
| `9368580`: the latest copy in a salvage. | **A replica whose deletion was cut short passed for the latest copy.** Its state goes before its log. Salvaged, it made its server call the store damaged and set the whole disk aside, with its copies of other partitions. It now counts as no copy, and has a test that failed before. In 1,000 seeds of drains, crashes, and lost and older disks, with 2, 3 and 5 replicas, one salvage on each server in any order was always enough, but for three seeds, which are told below. |
| `f949708`: `SIGQUIT`. | Sound, and the test that failed is unchanged. |
| `cf6ad65`: the torture's drive. | The drive was wrong, and no fault is eased: the lock is never held across a stall or a trap. **Rename has a like race, which is left.** Of opens beside 1,000 renames over a file, 99 got `ENOENT`. No server opens a file while it replaces it. |
| `17a3c5d`: one bad sector. | As strict: both tests still meet the failed read. |
| `2d397c7`: disks emptied again, and damage that no fault did. | By reading, it only adds. A seed draws the same faults as before, since each has its own generator. A server that `damage` has once struck is excused for the rest of the run. |
| `7672d4f`: no sync after a write that found no room. | Sound. The draft is never put in place, and is made anew. |
| The account of [the server that never caught up](bugs/before-f7c9a75.md#a-metadata-server-on-an-older-disk-never-caught-up). | It was reproduced only with sleeps added, and the first logs are lost. Four sentences took the cause for proved, and no longer do. |

**Disk faults missed part of the simulation.** Pebble's `errorfs` does not watch a journal file that is reused, so its syncs could not be slowed, stalled or failed. A file was reused in 21 schedules of 24.
The simulation and the store's tests now watch those too, and 600 schedules then passed.

**A disk that passes for the real one can do more harm than we said.** That has since been [narrowed](decisions/amnesia.md#the-last-second). In the three seeds, a server came back on a copy from the last quarter of a second of its life, which no witness can tell.
In the two that we traced, a leader was then elected that lacked an entry, although a running replica had applied it. That replica refused every append, the leader sent it again at once, and the test never ended.
The replica could notice and give itself up, but a server gives up all of its replicas together, which could cost other partitions their majority.

## The last second

A reviewer who did not write [`bc1f880`](decisions/amnesia.md#the-last-second) tried to break it, on virtual time.

- **Servers that restarted without one of their number split the vote.** They ended their waits together, which undid the order in which they stand. In 303 such restarts, the first writes took over 2 s in 34, and 3.5 s at worst.
  They now stand in turn after the wait, and a test failed before. That left 10 over 2 s, and the worst that we have seen since is 3.2 s. In the two that we traced, the servers had started exactly one turn apart. Before `bc1f880` the worst was 1.3 s. The median went from 0.6 s to 1.2 s.
  A lone server's death, often just after another's restart, stalled writes for 1.2 s at worst in 297.
- **No good replica gave itself up.** That was 400 schedules of crashes, power cuts, stalls, cuts, slow syncs, drains and empty disks, with 2, 3 and 5 replicas, and none of 646,000 confirmed writes was lost.
  Nor did any in the 1,000 seeds above, which now all end.
  By reading, it could if a replica had applied an entry, did not know of the term that committed it, and heard from a deposed leader with another in its place. That needs Raft's rarest history, and a crash or a snapshot at one instant. We left it.
- **A server whose reports do not say where its logs end counts as still starting.** So in an upgrade to this release, an election that needs a restarted server can wait 10 s for one of the last release. That is by reading, and is left.
- The marks' new loop is sound, by reading. An idle server's first write is still unmarked for a sync and a round trip.
- The changed test of a copy that the leader catches is as strict: without the heartbeat's check it fails 10 times of 10.

`581f963` was checked too. Pebble's `errorfs` does hand back a reused file unwatched. The replacement renames and opens as the disk beneath does, and takes no fault away.

## The calls about snapshots, and the bound on their simulation

A reader who wrote neither checked `9d7c5bb8` and `9a855c93`. The judgements are model-labelled.

**A mount's credential should be allowed all ten calls.**

| Call | Why it is safe |
|---|---|
| `PastLookup`, `PastGetAttr`, `PastOpen`, `PastExtents`, `PastList`, `PastGetXattr`, `PastListXattrs` | Each runs the live tree's rule in a view that cannot write, with root squashed as the credential says. A number that is not listed gives `ESTALE`. Those that check no permission check none in the live tree either. |
| `NameSnapshots` | It gives what a listing of `.snapshots` shows. |
| `Changes` | It is for root alone, and reads a bounded page. A read-only credential may ask, and learns nothing that two walks would not show. |
| `Exclude` | It is the only change. It needs root, a writable credential and a live epoch of the caller's own, and leaves earlier snapshots alone. |

Two things follow that [the manual](../docs/security.md) did not say, and now does. Any credential can read deleted files for as long as a snapshot has them. And root on any node can leave a directory out of all later snapshots, which cannot be undone.
No test had a hostile mount try those refusals. The fuzzer sent the calls, but its farm had no snapshot, so none got past that first check. `hostile/snapshots_test.go` now does both, and found nothing.

**The bound kept every judgement, but the test samples less, so it is not as strict.** A third of the seeds have snapshots, where half had. A quarter of the snapshots are read twice, where a third were.
We made changes read the head without comparing it, and ran the first 24 seeds that have snapshots, on each side of that commit, once each.

| | Takes | Snapshots judged | Seeds that caught it | Among all seeds up to the last |
|---|---|---|---|---|
| Before the bound | 229 | 93 | 3 of 24 | 3 of 50 |
| With it | 171 | 76 | 0 of 24 | 0 of 105 |

The author's one trial had gone the other way, so the counts are too small to rank the bursts against the steady load. They do show that neither meets this race reliably, and no test of `fs/history` caught it.
`TestAChangeThatASnapshotOvertakesIsNotInIt` now does, every time. The bound stays.

## A line beside a dying writer

`write-beside-a-dying-writer-follows-its-synced-call` now lets the line get `EIO` once, and writes it again (`aac268cc`). A second reader, who did not make that change, found it **less strict about errors, and as strict about bytes** (model-labelled).
The error is the one that [the manual](../docs/races.md#writes) gives for a shared offset. The judgement of the file is unchanged, so a line that failed and still landed would show twice.
