# Fault tests that failed or were changed since `f7c9a75`

An earlier body of work on these bugs failed CI twice and was lost, with its logs. Its second failure (status 2 after 461 s, naming no test) cannot be explained
now. [The fuzzer's race](bugs/writes/bug-fuzzing-failed-at-random.md) would fit it. Its fixes were written again, and its test under Linux 6.1 does not exist here.

## Failed

| Test | Cause | What was done |
|---|---|---|
| `TestPublicationHeldInTheNetworkUntilAfterTheFence…` | The first cancelling on the wire cut short a call that was about to be refused. | A call has a second to finish. |
| `TestUnmountingInTheMiddleOfAWrite…`, twice | Two new ways to publish part of a write. | Both fixed: `a18323b`, `cbb79c9`. |
| `TestAFenceTakesALockAndItsHolderCannotWriteOn` | An unlock under an ended epoch left its holder barred. | Fixed in `65fb6b4`. |
| `TestDamagedReplicaIsRebuiltFromTheOthers`, 4% of runs | [A restarted server seemed well too soon.](bugs/store/bug-restarted-server-seemed-well-before-its-log-was-checked.md) | Fixed in `ab30fd9`. |
| Two tortures in `make test` at `4b05b96`, and one by hand, at a load of 300 on 32 cores | The main job took 136 and 177 s to make its inputs, and was killed. On a quieter machine that took 2.8 s, and 2.3 at `f7c9a75`. | Nothing. We take it for starvation, and have not proved that. |
| The same two at `2034c30`, at a load of 100 | No leader was elected, and changes waited for slow witnesses. | That matches the slow elections fixed in `bedfac1`. |
| The same two at `eb273d4`, with other clusters running and a load of 100 | Both had been judged and had a clean fsck, and were killed half a minute later, at the 270 s that a command gets. Under the race detector one torture keeps 14 cores busy, and two take over 100 s on an idle machine, at `f7c9a75` too. The fixes add work for its disks. A hang after the fsck is not excluded. | Nothing: **the system was not made faster, and these two can fail on a busy machine.** By themselves the five took 139 s. Running them apart was tried, and undone when a second reader found it less strict. |
| Torture seed 635540526, at a load of 270 | A mount took 24 s to rejoin. | The drain was shortened in `3480a0c`. The seed has held since, which does not prove the cause. |
| The case `trial-restore-spares-the-original`, once | Its copy did not come up in 30 s, on a busy machine and before `bedfac1`. | Nothing. The cause is not known. |
| The same two at `3ee4259`, on a machine that ran nothing but `make test` | Their disks and links are served by the torture's own process, which waited ten times as long for a processor as it ran. [Witnessing](bugs/store/bug-witnessing-overloaded-slow-disks.md) had added to its work. | That was made cheaper. An option that makes the race detector cheaper was tried too, and undone when a second reader found that it gave every test more slack. |
| Torture seed 513727967 at `3ee4259`, at a load of 230 | Probably [slow reads held up a rejoin](bugs/fences/bug-a-slow-read-held-up-a-rejoin.md). | Fixed. |
| `TestAStoppedMountLeavesTheKernelNoAttributes`, once | [The fix that it tests was incomplete.](bugs/mounts/bug-a-forced-unmount-left-attributes-in-the-kernel.md) | Fixed. |
| `TestVisitorsNeedNoLockOfTheRoot`, once | [A deadlock, once the kernel has shed its names.](bugs/names/bug-a-forgotten-name-deadlocked-futimens.md) | Fixed. |
| `TestSmallPiecesGoWhereTheDiskIsWrittenAlready`, 15 runs of 600 | The test depended on the scheduler. | Replaced; see below. |
| `TestAFullDeviceIsCompacted` | A data race in the first form of a fix for full disks. | Fixed in `d42eb6e`. |
| `TestARunningClusterIsTortured…` in CI at `db9921b`, seed 42871541 | [A busy mount took minutes to rejoin.](bugs/fences/bug-a-busy-mount-took-minutes-to-rejoin.md) That is also the likeliest cause of seeds 513727967 and 635540526, whose fixes were then too narrow. | Fixed. |
| That seed by hand, on five processors shared with a load of 250 | Deleting every file took over its three minutes. No call was stuck: the one under way was fresh, and 41 entries were left, which took 7 ms each after a restart. We take it for starvation of the torture's own process. | Nothing. |
| `TestPopulateDoesNotCountFiles…` in CI at `e5d04e3` | A block server was slow, and `bench populate` logged its retry of a write above the one line of its own error. | [Fixed.](bugs/mounts/bug-populate-printed-its-retries.md) |
| `TestPausedMountDoesNotAlsoWinTheRename…`, once in about 170 runs | Its message was not kept. `SIGSTOP` stops nothing until the thread that gets it has had a processor. With that thread starved, the mount that should have been paused won the rename in 1 run of 6. | The test was wrong; see below. Starved in the same way, it held in 8 runs of 8. |
| `TestARealPrometheus…` and torture seed 477670708, at a load of 200, without loop devices | Both clusters stood still for the same 20 s, so probably the machine did. Not confirmed. | The first asked only once for a metric; see below. Nothing for the second. |
| An independent record of calls, in all six seeds at `dc2caac` to `5a664f3` | Two mounts stored to the same bytes of a map without a lock, and the result mixed them. [Stores are now merged by the byte.](../cases/maps/store-of-what-a-stale-map-shows-survives) | Nothing: it is a known issue. |
| `internal/mount` by hand, with `-timeout 270s` | One test got `ENOTCONN` at 268 s, when its cluster is taken down ahead of that limit. | Nothing. |
| The case `fenced-mapping-changes-nothing` at `5a664f3` | [A lost lock killed new tasks.](bugs/fences/bug-a-lost-lock-killed-new-tasks.md) | Fixed. |
| `TestANewClusterIsWellAsSoonAsItIsUp` in CI at `98e4ab7`, with 500 threads waiting for a processor | Either [`status` gave up on slow servers](bugs/store/bug-status-took-slow-servers-for-down.md), or it [passed on a leader's doubt after a hiccup](bugs/blocks/bug-a-hiccup-left-servers-catching-up.md). | Both are fixed. |
| `TestTransactionsAreStrictlySerializableUnderFaults` in CI at `903f0f1` | It hung: [a write stopped virtual time](bugs/writes/bug-a-write-stopped-virtual-time.md). | Fixed. |
| `TestReclaimingSurvivesAPowerCutAtAnyStep` in CI at `903f0f1`, and in 5 runs of 60 by hand | Its helper read rows from a server that had just handed its partition over, and took "not the leader" for a failure. | The helper was wrong; see `Tamper` below. |
| An independent record of calls, in 2 seeds of 12 at `903f0f1` | In one, a killed `writev` left a torn record, [probably as documented](bugs/writes/bug-a-killed-writev-was-torn.md), and a rename on a mount in its own PID namespace gave `ESTALE`. The other was a fault of the recorder. | Nothing. |
| The same, in 4 seeds of 16 at `b3b1eff` to `b04d9da` | One had [a false `EIO`](bugs/reads/bug-a-loss-in-another-file-failed-a-slow-read.md). One had a torn log, probably `whole-rwf-sync-append-own-pid-ns`, and its load now avoids that call. In the other two, the checker lacked a documented rule, and the layout could not survive its faults. | The first was fixed, and the second is a known issue. |
| `TestAFileOpensInAnotherPIDNamespaceBesideLookUps…`, 4 runs of 122 | [An open was taken for a rename.](bugs/names/bug-an-unseen-open-was-taken-for-a-rename.md) | Fixed. It then held 150 times of 150. |
| The case `busy-bearer-keeps-its-mounts`, 1 run of 12 | [The directory moved while its mounts were sought.](bugs/names/bug-a-moving-bearer-was-taken-for-none.md) | Fixed. |
| The case `store-beside-a-chmod-spares-appends`, 3 runs of 17 at `0af93b4` | Not traced. The first form of [its fix](bugs/maps/bug-a-chmod-cleared-another-nodes-append.md) still let a reply raise a size that the kernel had been told and had not taken. | A visitor now raises the size first. |
| Seed 38 of the simulation's `rollbacks`, in CI at `551c6c7` | [Two moves refused each other in step.](bugs/names/bug-two-moves-refused-each-other-in-step.md) | Fixed. |
| An independent record of calls, in 3 seeds of 9 at `551c6c7`, at a load of 400 and with the disk saturated | None lost data or answered wrongly. In one the checker did not excuse a slow rejoin. In two, calls took up to 34 s or outlasted a patience of 3 s, while servers logged stalled disks. We take that for the machine, and have not proved it. | Nothing. Three more seeds with the same options held on tmpfs. |
| The case `tiny-pieces-stop-no-healing`, once, at a load of over 400 | A block server was still catching up after 45 s. Fifteen more cases ran out of time, or could not be set up, in that run. We take it for the machine, and have not proved that. | Nothing. It held on a quieter one. |
| An independent record of calls, in five seeds at `2596499` and `3292738` | The same mixes of stores. And one `sendfile` with a short count was seen in part, [probably beside a map](bugs/maps/bug-a-short-copy-was-seen-in-part.md). | Nothing. |
| The case `room-returns-beside-a-directory`, once, at a load of 260 | Not confirmed. It followed the first form of a device's reserve. | The reserve was made smaller in `fcae569`, and the case has held since. |
| `TestARunawayNodeCostsOthersNoLeaseAndNoError` in CI at `8049d3f` | [The runaway filled the queue for a mutex](bugs/writes/bug-a-runaway-filled-the-queue-for-a-mutex.md), and shared a process with its victims. | The first was fixed, and the test was replaced; see below. |
| `TestALeaderIsCaughtInTheMiddleOfACommit` in CI at `8049d3f` | [The torture ended without a fault.](bugs/maps/bug-the-torture-passed-without-a-fault.md) | Fixed; and see below. |
| That seed, 898971654, by hand at `d3ed9cd`, once, at a load of 190 and a low priority | Three calls waited 20 to 25 s with no fault. Its logs were not kept, and the cause is not known. | Nothing. |
| The case `busy-directory-moves` at `8049d3f`, once, at a load of 500 | A move took 14.5 s of its 12. The cause is not known; [a convoy](bugs/names/bug-renames-into-one-directory-formed-a-convoy.md) would fit. | Nothing then. It held twice at a lower load, which explains nothing. |
| An independent record of calls, in 5 seeds of 14 at `8049d3f` and `50669dd` | Three met `read-outlasts-the-patience-while-it-moves`. In two, a rename on a mount in its own PID namespace gave `ESTALE` beside an exchange of directories. None lost data. | Nothing: both are known issues. |
| The cases `read-of-many-extents-ends` and `-beside-a-local-writer`, once each, at a load of 250 | One read took over their 20 s of patience, which is [a known issue](bugs/names/open-long-calls-are-given-up-while-they-move.md). | Nothing. |
| `internal/mount` by hand, once, at a low priority beside CI | Its servers went unanswered for seconds. Only the end of the log was kept, so starvation is not proved. | Nothing. The same code passed later. |
| The case `direct-read-into-a-map-survives-a-sync`, in 1 or 2 runs of 100 | Not traced. | It is now a known issue. |
| `TestSlowLookUpsKeepNoMountFromRejoining`, on a draft of `91567b6` | A rejoin was refused when the link slowed after the fence. | Fixed, and [again](bugs/fences/bug-a-link-that-turned-slow-refused-a-rejoin.md). A pause in the test was undone when a second reader found that it avoided the bug. |
| An independent record of calls, in 2 seeds of 7 at `7bf00b2` to `498cbee` | Each had one error that its checker does not excuse, and no wrong or lost data. A store to a map gave `EFAULT` when a patience of 3 s ran out, as it does at `252704b`. A read gave `ESTALE` on a fenced mount whose file had been unlinked, which [the manual](../docs/posix.md) seems to allow; it was not reproduced. | Nothing. |
| The case `some-deletes-reach-a-full-server` at `aa7520a`, once | The server had caught up, but still used 97 of its 128 MiB after 30 s, and creates gave `ENOSPC`. The cause is not known. | Nothing: it is a known issue. To look for a regression it was run 8 times each at `cdb1095` and `8049d3f`, and held in all. |

### One run of `db9921b` on a slow host

Its processors were being stolen, and compute-bound packages took 3.5 times as long. The run was repeated unchanged and passed, which proves nothing.

| Test | Cause | What was done |
|---|---|---|
| Three tortures outlasted their 270 s | [Needless work](bugs/store/bug-the-torture-starved-its-own-disks.md), most of it in the process that serves the drives and relays. | That was removed. **They can still fail on a slow enough host**: a torture without drives was hardly helped. |
| `TestARunawayNodeCostsOthersNoLeaseAndNoError` had no answer | Probably [a storm of wake-ups](bugs/writes/bug-waiting-calls-starved-their-own-router.md). | Fixed. The failure itself was not reproduced. |
| `TestStatusTellsOfALossThatAScrubHasFound` | Probably its helper `rot`, which changed only the first match. A write that timed out leaves an orphan before the copy. It was not reproduced. | The helper was replaced; see below. |
| `internal/mount` took 899 s of its 900 | Its serial tests took most of that. | Five of the longest now run in parallel; see below. |

## Changed

Someone who had not written them read all of these. Where that reader found one weaker, it was restored as suggested, and read again. What is still looser is said here.

| Test | Change |
|---|---|
| Every test that fences a mount | It rejoins, or mounts with `--on-fence resume`. The seeded schedules, the torture and the audit therefore never run a held mount. |
| `TestLostMountIsFencedAndItsWritersFail` | It runs both held and resuming. **It is looser**: a mount now has 2 s to rejoin, where it had to take a change at once. |
| The sabotage of the epoch check and of the metadata's sync | The named scenario has the old patch. The seeded schedules also lose a new safeguard, which would hide the lack of the first. |
| Tests of the page cache | They load pages by `sendfile`, since reads no longer do. `logCanBeReadAsItIsAppended` follows the whole log both ways, and compares both. |
| `TestAFileOfManyExtentsShrinksFromItsEndInBoundedSteps` | Between steps it allowed any prefix of the file, and now only the one that was asked for. While a cut hides extents, its helper `read` checks the counts against the stored ones. |
| `TestAPageOfSmallNumbersIsNotCutAtEach` | It called a function that is gone, and allowed eight parts of any content. It now requires one part, with every store and every written byte. |
| `TestFoundersMayStartInAnyOrder…` | Founding waits for every founder. The old order needs an operator to vouch, and has a test of its own. |
| `TestRepairCanBeKilledAfterAnyStep` | It required that a file with another's bytes was not listed, which was wrong. It now requires that the file is listed, and no other. |
| `TestSoundCopyIsNotDropped…`, `loseACommitUnseen` | Their set-ups are now refused or noticed, so they store the same state by hand. |
| `TestNoNumberOfTheHistoryThatASalvageLosesIsUsedAgain` | It expected a sweep to free, before fsck, what the lost history wrote in a spare arena. It now requires that to be kept, and still that the disks empty in the end. |
| `TestNoServerIsExcusedBeforeOlderCopiesAreKnownForOld` | It has a second partition, since servers that hold nothing are now excused from the start. It still fails without the step that it guards. |
| The judge in `internal/history`, and the simulation's test of health | Both are stricter: see [the judges](decisions/judges.md#blind-spots). |
| `TestSmallPiecesGoWhereTheDiskIsWrittenAlready` | It failed 1 time in 40 on a busy machine, when its writes, which take no virtual time, outran the priming. It now waits after each, and counts the stock of chunks that the burst used to need. |
| `TestAReportIsIncompleteWhileAnEarlierCreateHasNoNumber` | It passes the partition that `creating` now takes. |
| `writeFromItsOwnMapEnds` | It fails if the write hangs, and still checks the count. |
| The case `abandoned-calls-fence-nobody` | It could no longer run: the kernel now forgets an idle file, and then looks it up for one caller at a time, so too few calls waited. It holds the file by `O_PATH`, and still fails at `f7c9a75`. |
| `make fuzz` | Counts in place of a time. A target that is interrupted after two minutes passes. |
| The cases `compacted-files-survive-a-salvage`, `recovered-files-are-protected-again`, `waiters-do-not-wedge-servers` | Their set-ups no longer fitted. Each still fails at `f7c9a75`. |
| `TestALentNameIsTakenBack…`, `TestRecallWaitsOutALoan`, `TestLoanHoldsUpNoOtherKey…`, `TestKeyThatIsUsedInBursts…` | Removed with what they tested: [no name is lent to the kernel](bugs/names/bug-a-pause-detached-other-mounts.md). The simulator's kernel keeps none either. |
| `awaitFreeing`, `TestAFenceCostsAReaderOnly…` | They saw that a file was freed by an `O_PATH` descriptor going stale, [which was a bug](bugs/names/bug-a-bound-file-was-freed.md). They watch a symbolic link instead, and assert the same. |
| `clustertest.Pause` | It returns once the process has stopped, and not once the signal is sent. |
| The helper `rot` | It changes every match, and fails if there is none. |
| Two of the `TestOnlyOneOfTwoRacingRenames…`, `TestLinkSucceedsWhileAnotherNameOfTheFileIsRemoved`, `TestCreateSucceedsWhileASymbolicLinkComesAndGoes…`, `TestCreateSucceedsWhereverAFlickeringLinkLeads…` | They run in parallel, each on its own cluster, with the same rounds and checks. Each still fails with its guard removed. The third, by a roundabout path, had too thin a margin, and is serial again. |
| The torture's drives and relays, and the recorded load | They [allocate less](bugs/store/bug-the-torture-starved-its-own-disks.md). The load's last read of a file over 10 KiB, which finds its end, may ask for a somewhat different length. |
| The recorded load's buffer | Its first form kept the last read's bytes, which could hide a read that filled nothing. It is cleared. |
| `TestServersThatAllStartBeforeTheirDisksAreMounted…` | It runs once with only the notes, and once with only the description. `TestABlockServerTakesNoOrdersFromASecondFounding` clears both. |
| `TestWritesWhoseCloseWasGivenUp…` | One row required that a dead task's append lands on its rerun, [which was the bug](../cases/writes/killed-task-spares-its-rerun). |
| Three tests of compaction, and `TestNotesOfMoves…` | Their exact counts of bytes now have each move's note. The file of notes, which the last one tested, is gone. |
| `TestASyncTellsOfALoss…`, `TestAProcessThatExitsUnasked…` | They skip on a mount without `syncfs`, where no write returns unpublished. |
| `TestARealPrometheus…` | It waits for each metric that an alert names. One that never comes still fails it. |
| `TestStoresThatOutliveTheirMap…`, and the case `killed-tasks-stores-spare-its-rerun-in-place` | **They are weaker than when they were first written**: two rows tested [a rule that lost healthy stores](bugs/maps/bug-a-maps-last-store-gave-way-to-an-earlier-write.md), and was undone. |
| `TestNoPageIsLoadedWithTheNextHoldersBytes…` | It no longer rejoins first, since [that now ends the refusal](bugs/fences/bug-a-lost-lock-killed-new-tasks.md). |
| The simulation's `Tamper` | It asks again, for up to a minute, if the server says that it is not the leader and did nothing. Any other error still fails the test. |
| `TestAMountThatJoinedAfterABackupIsFenced…` | Its mount now [notices the restore](bugs/store/bug-a-mount-believed-servers-that-had-gone-back.md) before it renews, so the test sends a renewal itself. That left it looser: it passed if mounts sent no nonce. `TestALeaseEndsOnceItsEpochHasBeenGivenAgain` makes up for it, and fails without the nonce at either end. |
| `TestAnOldDescriptorReachesNoNewFile…` | Its mounts notice the restore too, so the writer starts afresh, and the old descriptor's write is refused anyway. It compares the two inode numbers instead, and still fails if they do not follow the clock. |
| `TestAMountIsRefusedRaftFences…` | One more method is allowed to a mount: `witness.Confront`, which stores nothing. |
| `TestAMapBesideASyncedWriteOfTheSameProcessEnds`, and the case `some-deletes-reach-a-full-server` | Each shares its body with a new one, and checks what it did. |
| The case `rmdir-spares-a-swapped-directory` | On a busy machine too few of its calls succeeded, so its delay now adapts. It still fails at `f7c9a75`, and with its fix undone. |
| The case `space-returns-beside-creates-that-wait` | Its mount may make [no detour](bugs/blocks/bug-nothing-went-round-one-bad-route.md), which would end the wait. It fails with its fix undone, where its old form no longer does. |
| `model/rejoin.pml` | It has a second fence, a stronger assertion, and two more safeguards. Each of the earlier ones is still needed. |
| `TestAFenceOverrulesAReleaseThatIsStillRunning` | Stricter. It looked before a mount could have heard of the release, and so passed if the command sent no dates. |
| Three tests of revocation, and the case `revoked-server-opens-no-block-server` | They delete the note that `revoke` now leaves beside the authority, so that a server must still hear of it from the others. |
| Four tests of killed mappers, and two of sizes | Removed with what they tested: [a fix that was undone](bugs/maps/open-a-killed-mapper-makes-no-close.md), and [one that was replaced](bugs/maps/bug-a-late-reply-took-back-a-size.md). |
| The cases `space-returns-beside-rejoins` and `-beside-stalling-mounts` | Their first forms often held without the fix. They have new loads and waits, and fail without it. |
| `TestALostLockBarsItsHolderOnAMountThatCannotSeeIt` | It waits until nothing uses a killed mount, and once waited in vain beside tests whose mount namespaces had a copy of it. Such a copy fails it at will. It now runs in a process and a namespace of its own, with the same checks and limits. |
| `TestARunawayNodeCostsOthersNoLeaseAndNoError` | The runaway has a process and a session of its own, as a node does. It shared both with the writers that it was measured against, so the test could starve itself. Its 3000 callers, its 8 s and the checks are the same, and it gets more calls to the server on a busy machine. Its first form once passed with every rename starved, so what is published in the first second no longer counts. It can pass without `wire.Turns`. |
| `TestALeaderIsCaughtInTheMiddleOfACommit` | It required that a random trap was sprung within a lease, which nothing promises. [The torture now sets new traps for up to a minute](bugs/maps/bug-the-torture-passed-without-a-fault.md), so **by itself it is looser**: it passes with three of the four steps disarmed, and a pause of one lease in commits no longer fails it. `TestEveryStepOfACommitIsFoundInTheLogs` makes up for the first. A session of its own for the torture was tried too, and undone when a second reader found that it gave five tests more slack. |
| `TestOnlyAServerOfItsOwnSiteJudgesABystander` | It expects `ErrUnavailable` from a server of a copy, since [the mount now hangs up on one](bugs/backup/bug-a-mount-trusted-a-retired-founders-address.md). That server must still not be confronted. |

## Real clusters starved beside the simulations

Run beside every other package, at load averages of 160 and more, three tests of the torture were killed at their time limit, or saw calls wait for 25 to 34 s with no fault. That was so at `7e310c6` too. On a quiet machine the same code passes. That overloaded servers stall for so long is a known issue.
`make test` now runs the packages that start real clusters one at a time. No test's limit, load or seed changed.

`TestARestoreOfStoppedServersChecksEvenThoseThatWereAdded` failed 64 runs of 292. In each of those its cut had left a copy of every piece, and the file read back whole, so the restore was right to succeed. It now writes one piece at a time. A second reader checked that.

`backup-of-block-servers-in-turn-keeps-old-files` gives no verdict: it waits for compaction to move what a backup pins, which no longer happens. Its replacement forces the move by a repack.

607 unlisted cases were run at `238b4c5`, at load averages of 80 to 140: 585 held, 5 failed and 17 gave no verdict. Seven of those held once the cases spoke protocol 3, `thinned-archive-heals` held in a second run, and `exited-locker-bars-nobody` was a bug, since fixed. `acls-cost-a-stranger-no-requests` is now listed.
Twelve were run again at `c0b76f3`, on a quieter machine. Ten held. `writer-returns-to-a-server-that-paused` lacked room, and `many-open-files-fence-nobody` did not open its files in time.

An independent record of calls at `093ee53` failed four seeds of five. Three had only the `SIGBUS` and `EIO` with which the users of a map now hear of its lost stores. Seed 66103 had a torn untraced `writev`, a call of 20.5 s, and a follower that saw part of an untraced synced append.
That seed was run once more at `6b2c207`, on three busy cores. Nothing took 20 s after the last fault. The longest, at 12 to 15 s, were a restore of a tree, a SQLite commit and a read of 228 files, each of which is many calls.
The first run's cause is still unknown. The follower's find, the errors of maps and five `EIO` from `syncfs` showed in this one.

Under emulated Linux 6.1, `render-load-gets-right-answers` did not end in its 300 s at `83bf6e8`. `7e310c6` held later, on a quieter machine, after 143 s of set-up.

## A false "delegated twice"

Seed 520801877991062 failed 8 runs of 64. A mount that had given up its epoch was lent a shared delegation which rests on its cache, and of which the servers know nothing. They still listed the epoch as live, so the check took it for a grant. The check now leaves out the shared delegations of a held mount, and the seed passed 160 runs of 160. What such a mount reads is judged as before.
A second reader found the new check slightly looser, for that reason alone.

## Tests that changed with format 4

A second reader checked each of these, but for the last two.

| Test | Change, and verdict |
|---|---|
| `backup-of-block-servers-in-turn-keeps-old-files` | Replaced. As strict: it fails without `backup begin`. |
| `TestTheTrashOutlastsTheRoomThatASlowBackupTakes` | It plants the backup's part, since the call that it held up is gone. **Narrower:** neither it nor its case now has a slow `begin`. |
| Two cases and a test that restore while the only copies are down | They pass `--accept-loss`, since the restore now refuses. The reader missed a check of that refusal, which was added. |
| `TestASalvageOfACutOffServer…` | New. Its cut was one-way, and it failed twice in CI on another refusal. The same assertions, with a cut both ways. |
| `squashed-root-is-told-no-without-ptrace` | It accepts that the mount is refused, and so no longer checks `access`. |
| Two NFS cases, and the transcripts of `vfs` | The former no longer end Ganesha's grace, which the recipe now does. The latter have three more events. |
| `TestATreeComesBackWholeThoughEachStepMeetsAFault` | It failed in CI once a restore set `WasLinked`, which no program sees. It now leaves that out, and compares all that it did before the field was added. |

An independent record at `113656f` failed both of its seeds, 77101 and 77102, and 66103 failed at `6b2c207`. The first two had only `EIO` on healthy mounts, after the death of a node that held a map. [Some of those are gone](bugs/maps/bug-a-dead-mappers-stores-failed-unrelated-calls.md); the rest are how a map's users hear of it. 66103 also had `SIGBUS`, and a follower that saw part of a write.

713 slower cases were run at `81a3e06`, at load averages of up to 140, and 707 held. Three new cases for known bugs failed. So did `slow-disks-keep-leaders`, which then held twice on a quieter machine; each commit now has a second sync, so it has less slack. Two gave no verdict, and held later. `many-maps-outlast-a-short-outage` held in its one run alone, with 8,000 maps.

Seed 77103 of the record failed at `f52cf66`, at a load average of 140. It had 12 such `EIO`s, and 57 calls that waited over 20 s after the last fault. All of those ended together, 34 s after a lossy link of one mount had healed. Until then that mount logged that its writes to two block servers got no answer. The cause is unknown; a connection that TCP has backed off is our guess.
Seed 77104 had three such `EIO`s, two `SIGBUS`es of SQLite on healthy mounts, and a follower that read its own mount's append in the wrong place, after a `close` on the hasty mount had failed. Seed 77105 had ten `EIO`s and one `SIGBUS`.

At `f52cf66` the five cases of upgrades held. Under emulated Linux 6.1 on a busy machine, two cases held, and `render-load-gets-right-answers` and `sqlite-commits-outlast-their-node` ran out of time.

## The runs of format 5

A second reader has since found the last two rows above as strict as before, and so the tests that changed with format 5, but for two.
`long-synced-write-is-whole` accepted a refusal, and was put back. `TestACopyMayNarrowTheMask…` now wants `EPERM` for the request that was the bug; `nfs-copy-of-a-read-only-file-ends` shows what that costs.

| Run | At | Outcome |
|---|---|---|
| 839 slower cases, beside CI | `d65f177` | 818 held. `slow-disks-keep-leaders` failed, and so did a case whose fix had just been undone. 17 need another kernel. `replaced-mount-overwrites-nothing` ran out of time, and held in a second run. `many-open-files-fence-nobody` gave no verdict. |
| `slow-disks-keep-leaders`, eight at once | `782ea23`, `a6239e2` | It failed 1 run of 4, and 4 of 4. No fix was tried, and it is now listed. We suspect the sync of the note. |
| 17 cases under Linux 6.1 | `0fa75a3` | All held. |
| Others under 6.1 | Earlier | `append-beside-a-follower-is-prompt` failed once, on waits of 40 s, and then gave no verdict, as at `a6239e2`. `sqlite-wal-loses-no-commit` ran out of time. `killed-write-leaves-the-offset-at-its-end` got `EIO`, and we do not know why. `render-load-gets-right-answers` was not run again. |
| Upgrades from formats 1 to 4, and both bursts of a hundred mounts | `1fa0bdd` | All held. |
| 1,200 new seeds of the simulation | `1fa0bdd`'s parent | None failed. |
| The independent record, seeds 88101 to 88103 | `0fa75a3` | **All failed,** with 13, 13 and 16 `EIO`s for the users of maps after a node's death. 88101 also had [an empty frame](bugs/fences/bug-a-killed-mounts-empty-frame-got-its-final-name.md). 88103 had one `EROFS` on the untraced mount, 7 s after its rejoin. |
| Seeds 88104 and 88105 | `1fa0bdd` | **Both failed,** with 8 and 13 such `EIO`s. [Some of those cannot go](decisions/deaths-that-a-map-must-hear-of.md) while a map must hear of lost stores. |

The slower cases were not all run again after `d65f177`. Every independent test of the fixes found new bugs, the last one too, so more are to be expected.
Most lay in two rules that guess: whether a dead mount had finished a file, and whether a directory without trash was emptied. No independent test has tried the last two changes to the product.

## Tests that changed with format 6

Each row gives its author's reason. [A second reader](#the-second-reading) checked those of the write intent and the trash. [Another](recorder-runs.md#a-second-reading-of-changed-tests) checked those of root's mounts, maps and the servers. The rest had not been checked when this was written.

### One write intent

| Test | Change |
|---|---|
| `failed-task-of-a-fenced-node-blocks-no-rerun` | **Looser:** its first rename of the directory may be refused once. It contradicted `killed-mounts-empty-frame-takes-no-final-name`. |
| `fenced-mount-marks-no-file` | **Looser:** it allows one refusal. It demanded the rename that `killed-mounts-half-file-takes-no-new-name` forbids. |
| `client/intent_losses_test.go` | It asks the servers by a rename, since the mount's own judge is gone. After a writer has had the error, it demands one more refusal. Its check that `WrittenBeneath` lists an incomplete file went with that judge; the servers' refusal of the directory is still tested. |
| `TestAFileIsNotWholeUntil…` | Now `TestAFileThatLostWritesInAFenceReplacesNothingAfterARejoin`: the writer's close no longer lets the file replace another. |
| `client/intent_test.go` | A second try of a replacement must fail, where it had to succeed. |
| `sim/room_test.go`, `lab/hostile` | A rename in place of `CheckComplete`, and `SetIntent` in place of two calls. |

A `syncfs` by the thread that opened a file counts as that file's own sync. Without that, two of the four `…-is-moved` cases fail.

### Every mount needs root

[The decision](decisions/root-mounts.md#the-cases-that-went) lists the cases that were deleted or renamed.

| Test | Change |
|---|---|
| The mount's tests of visitors, moves, permissions, races and rollbacks, and `TestALostLockBarsItsHolderAfterARejoinAndAfterARestart` | They run on an ordinary mount, with the same assertions. The variants that reached files by name went. |
| `TestAMountThatCannotHearOfSyncfsLeavesItNothingToDo`, `TestAnUntracedWriteAtAnOldEndIsRefusedOnceUnlessItFillsAHole`, `TestAnUntracedCallerIsToldOfNoCapabilities`, `TestLaterCallsDoNotRenewALookAtCapabilities`, `TestALockThatGivesEBADFIsNotHeldOnAMountThatCannotTraceItsCaller`, three subtests of `TestCallsThatAreNotCounted`, `predecessor_test.go` | Deleted. They tried only mounts that are now refused, or code that is gone. |
| `TestALostLockBarsANewDescriptorOfItsHolder` | The `EIO` may now come from the open, and not only from the read. |
| `TestACopyMayNarrowTheMask…` | Now `TestNoChmodNarrowsTheMask…`. |
| `long-synced-write-is-whole-io-uring`, `synced-fragments-are-whole-io-uring`, `report-after-a-killed-job-follows-its-write` | **Looser:** each accepts a refusal of the write. |
| The torture's judge | Stricter: it lost its allowance for renames on mounts without root, with that row of its test. |
| The independent record | Its two mounts without root's powers are now ordinary ones, under new names, so that its allowances for them do not apply. No load or check was edited. |

### Maps

| Test | Change |
|---|---|
| `vfs/evict_test.go` | Replaced by the transcript `drop-in-a-direct-read.txt`, which has its fence and more. In the fake kernel a pin now makes the page dirty, as in the real one. |
| `recall-in-a-direct-read.txt` | It gains a write-back. The sync is failed just after the drop and not just before, which is still before the read returns. |
| `write-through-pages-that-grew.txt` | It gains a failure of the next sync. |
| `local-drop-tells-of-a-direct-read-into-a-map` | Its slow disk is a loop device on a paused mount, in place of a mount without ptrace. |
| `lost-lock-bars-a-background-job`, `one-long-read-sees-one-state` | Each gains variants. The defaults are unchanged. |

### The servers

| Test | Change |
|---|---|
| `TestARestoreOnNewMachinesNeedsTheAuthoritysNotes`, `TestServersThatHaveStartedOnNewMachinesStillNeedTheAuthoritysNotes` | They demanded that such a restore refuse, and that one on the farm's own machines need no authority. `credential_complete_test.go` replaces them. It demands that mounts are refused, and then that the revocation holds. |
| `restore-after-a-fast-clock-stops-no-server-undeclared`, `restore-survives-a-late-server-when-another-was-idle-undeclared` | They deleted the notes to stand for whole machines going back, which now keeps mounts out. They put the old notes back instead. |
| `trial-mount-keeps-to-the-trial`, `trial-mount-outlasts-a-restart-of-the-original` | Their snapshot now includes `joined/`, since a copy without notes admits no mount. |
| `TestABlockServerTakesNoOrdersFromASecondFounding` | It deletes every note, so it now runs `status` beside the authority before it mounts. |
| `old-programs-refuse-newer-disks`, `old-and-new-nodes-refuse-each-other`, `cases/programs/protocol.py` | They name format and protocol 6. |

### Reservations

| Test | Change |
|---|---|
| `cmd/paddock/domains_test.go` | Its made-up servers set `Writable`, which the leader now works out. It expects the same. |
| `newFile` in `fs/namespace/extents_test.go`, `TestACallThatFinishesAnothersCut…` | They first store the room that is kept, since they run with no block servers. They expect the same. |
| `lab/hostile` | A mount may call the new `Reserved` and `Purge`. |

### Healing

| Test | Change |
|---|---|
| `TestFsckWaitsForNothingThatOnlyItCanMend` | Its planted records are restated with states. Two can no longer be stored, and became a move whose only copy is filling, and an unproved copy that was never made. One with an unknown state was added. |
| `TestArenaThatAnEarlierVersionStoredIsDropped` | Its old record goes through `schema.Migrate`, as it would on a disk. |
| `TestArenaThatListsTooFewServersIsGivenItsCopies`, and other tests that plant records | They store through `schema.PutArena`, so that the index matches. |

### The trash

| Test | Change |
|---|---|
| `trash-gives-up-only-enough`, `trash-of-linked-files-gives-way`, `allocation-fits-beside-the-trash`, `thinned-shot-is-not-restored-in-silence` | Deleted, since they demand eviction. The last one's check is now in `TestARestoreBesideAPurgeIsWholeOrSaysThatItIsNot`, and the weight of linked files in `TestTheTrashWeighsAFileWhoseOtherNameWentLater`. |
| The two `TestTheTrashGivesWay…` | Now `TestTheTrashKeepsItsTimeOnFullBlockServers` and `…OnAFullMetadataServer`. |
| `TestTheTrashOutlastsTheRoomThatASlowBackupTakes`, `TestOnlyALastingShortage…`, `TestWhatWasDeletedInOneMoment…`, `TestAbsentServersAndPinnedRoomAreNotFullDisks` | Deleted with eviction and its gates. |
| The judge of the mix `features`, and the torture's restore | Stricter: full disks are no excuse. |
| `TestAnUnusedTrashCostsNoKey…` | **Looser,** as `…CostsOneBlindWrite…`: an unlink writes 5 keys, not 4. |
| `upgrade-keeps-a-restore-honest` | **Looser:** the restore of a whole tree that an older release deleted had to succeed. It must now bring all back, and say that it cannot know that the tree is whole. Format 5 stored such a tree just like one that had lost files. |
| `describeTree` in `sim/trash_test.go` | It leaves out a link's serial, where it left out the count of restores that the serial replaces. |

### The second reading

It found the changes to the write intent's and the trash's tests as strict as before, or stricter, except for these. It did not cover `upgrade-keeps-a-restore-honest`.

- The two cases that now allow one refusal are looser, and another case forces that. Users pay: a directory above any dead task's log gives one `EIO`, where `0d7faa3` gave none.
- `TestAFencedMountReportsTheLossOfAWriterThatGoesOn` became `TestAFencedMountsFileIsRefusedOneName`, which its author had not listed. The promise behind it is weaker. A fenced writer that ignored its error used to bar every new name, and now bars a free name once, since a fenced mount stores nothing.
- `givenup_test.go`, also not listed, writes and publishes once before its stall, since a first write now needs the servers. That hid a bug: a kill during that wait failed the file's other writers (`killed-task-spares-a-shared-log`).
- One promise was weakened with no test changed. `0d7faa3` looked at the opener's descriptors at each close, and `ec3491ed` did not at a first close (`killed-mounts-file-replaces-nothing-after-ordinary-closes`).
- `TestARestoreBesideAPurge…` rests on a race that it does not show to have hit. The exit status was checked once through real mounts.
- `allocation-fits-beside-the-trash` had a variant that allocated just after a plain delete, which has no successor.

### Later changes

| Test | Change |
|---|---|
| `finished-file-is-moved`, `synced-file-is-moved-after-a-chmod` | **Looser:** they no longer end a file's writing by `syncfs`, since a task's `syncfs` for a checkpoint vouched for its half frame. `open-copy-keeps-a-file-unfinished` demands that refusal. A second reading agreed that the rule forces it. |
| `TestTwoMountsActAsOneFilesystem`, "holes are found and punched" | It zeroed a range of 1 TiB, which reservations now refuse, and so failed in the checks. It demands that refusal, and that the file is unchanged by it. Small ranges are zeroed and a terabyte is punched, with the same assertions after them. The author of reservations did not make this change, and nobody else has read it. |
| `TestSimulationMissesEachSafeguard` | It gave up after eight failed schedules. With the epoch check taken out, fsck's new rule about write intents complained first in seven of those, so the judge's complaint was not seen, and the checks failed at `18559ce`. It demands the same complaints from the same 2,000 seeds, but now goes on until it has one. That came within about 125 seeds in three runs of three. **Looser** in how long it may look, and nobody else has read the change. |
| `killed-writes-offset-outlasts-a-pwrite` | Unchanged, but moved from `cases/quick` to the expected failures. It failed in the checks at `04e3933`, and then in 2 runs of 8. It has since been [traced and cured](decisions/killed-writes.md). |
| `killed-records-through-the-pages-are-whole` | Unchanged, but out of `cases/quick`, since it provokes a race. In the same checks a call got `EIO` once, and it then held 8 of 8. The likely cause is the 250 ms that a killed caller's write may wait, which [a later trace confirmed, beside a second cause](decisions/killed-writes.md). |
| The simulation's mix `backups` | Seed 209 failed in the same checks, and in 10 of 63 repeats: a block server was missing from `status` after the restore. The backup had been taken during an order to remove it, and the restore brought that order back in 32 of 32 runs. The cluster rightly carried it out. So the schedule now calls that order off again, as the fault's own end does, and then demands the same health. 128 of 128 repeats pass. Nobody else has read the change. |
| `death-of-a-read-only-mapper-fails-no-fsync` | Unchanged, but out of `cases/quick`. It gave its false `EIO` once in the checks, at a load of 200 on 32 cores. The mount gives its search of `/proc` 2 s, and then takes a map for writable. That is the likely cause, and was not traced. So the case watches the clock, and the known issues say so. |

`every-syncfs-hears-of-a-failure` failed in the same run: 4 of 6 calls succeeded. That was a bug. From Linux 6.18 only the first `syncfs` after a loss failed, and the others failed only if they had reached the mount before it.
`syncfs-hears-of-a-loss-that-another-heard` shows it with no race, at `0d7faa3` too. Every kernel now has the failure stored in the superblock, as older ones already did.

### The third reading

This covers the changes that only their author had read.

| Change | Finding |
|---|---|
| `TestSimulationMissesEachSafeguard` | As strict in what it demands: the same complaint, as a schedule's first, from the same 2,000 seeds. The limit of eight failures only said how that complaint ranks among other true ones, which no promise depends on. The pattern is not passed to the schedules, and not printed, so it cannot match itself. Left as it is. |
| The mix `backups` | **It was looser.** It excused a missing block server whose removal had been ordered at any time, even if that was called off before the backup began. So a restore that brought back a withdrawn order would have passed. It now excuses only an order that was called off after the backup began. |
| "holes are found and punched" | As strict. The refused range covers all of the file's data, and the later checks of its holes and size would show any change. The zeroed range still covers a written byte, and still extends the file. |
| `upgrade-keeps-a-restore-honest` | **It was looser than it said.** The second restore's exit status was no longer checked, and the third's files never were. Both are now. That the second gives 1 is forced, since format 5 stored a whole tree and a damaged one alike. |
| The timeout in `Client.Close` | No test changed, and the simulation still demands a clean stop. The second timeout applies only once all is published, so it hides no loss. Its cause is still not traced. |

`samba-exclusive-open-excludes-across-gateways` now takes a refusal of the second gateway's connection for a refusal of the open, since [the documented configuration](../examples/gateways/smb.conf) lets one gateway serve.
It also demands that the second serves once the first has been retired, and that the first then does not. Samba keeps exclusive opens in its own database, and passes them to a filesystem only through a module for that one
(`kernel share modes` in `smb.conf(5)`), so Paddock is never told. A lock in place of the link was rejected: a fence would free it while the first gateway's clients still had their opens.

### Changes that came with hedges and the fair queue

[The fourth reading](#the-fourth-reading) covers the first three.

| Test | Change |
|---|---|
| `TestWriterKeepsItsArenaIfLeavingWouldNotHelp`, "a hiccup" | It demanded that no arena be taken, which hedging contradicts. `TestAHiccupHoldsUpNoFileAndCostsOneArena` is **looser** by one arena, and stricter in that no file may wait and fsck must be clean. The other half is unchanged, under a new name. |
| `TestCallsBeyondTheRationTakeTurns…` | Its queue is gone. Six tests in `wire/ration_test.go` hold the new one to its order, shares and limits, and to sparing other methods and servers. |
| Every test of the simulation | It begins once the block servers have registered, as well as the mounts. One test relied on that order, and failed 13 times in 40 when mounts stopped polling. |
| The simulation's and the torture's seeds | Each has two more kinds of fault, so a seed draws other faults than it did. |

### The fourth reading

Somebody who wrote none of it read the changes from `98c292b` to `ad4eec91`. Only the salvage below was run.

**Four proofs.** The first two were checked against Linux 6.1 and 6.12. Each shows that two runs look alike, which is less than that nothing can be done.

| Proof | Finding |
|---|---|
| [A seek to where the kernel left the offset](decisions/killed-writes.md#a-seek-to-where-the-kernel-left-the-offset) | **It rules out a cure, but not an error.** `SEEK_SET` and `SEEK_CUR` make no request, so no error reaches the seek. But the misplaced write does reach the mount, which could refuse it, at the price of refusing innocent ones. The manual's advice to wait for the killed process does not help if the two share a table of descriptors, as in the case. |
| [A write whose length cannot be seen](decisions/killed-writes.md#a-write-whose-length-cannot-be-seen) | **It rules out a cure, but not an error.** `fuse_perform_write` and `fuse_direct_io` do stop without a request if the buffer cannot be paged in. The mount could refuse every unseen write that may go on, at the price of ordinary ones. `execve` ends other threads as `exit` does, and so leaves the same gap. |
| [A disk that comes after the first start](../docs/store.md#a-disk-that-comes-after-the-first-start) | **It holds,** if a plain directory must be usable for data. An operator's confirmation would not help, since it too could come before the disk. |
| [A revoked administrator or server](../docs/security.md#servers-that-may-have-forgotten-a-revocation) | **It holds only while a credential is enough to restore without the authority.** "No server can do better" claims too much. A server could wait for the authority's signature, or for a flag from whoever runs its machine, and a thief has neither. A restore without the authority would still be possible. |

**Changed tests.** Those that only gained checks, or followed a signature or a fixture, are left out.

| Test | Finding |
|---|---|
| `closed-empty-file-is-moved`, `finished-file-is-moved`, `open-copy-keeps-a-file-unfinished`, `stores-keep-a-file-unfinished` | **Looser, with a weaker promise.** The first is now expected to fail, and the others wait 1 s before the kill. The second demands a refusal for four files that were mapped and only synced. So a finished file can get a false `EIO` at its rename. What they demand of unfinished files is unchanged. |
| `one-long-read-sees-one-state` | **Looser, with a weaker promise:** a ring's read may give `EINTR`, and is made again. The bytes are judged as before. |
| `upgrade-keeps-every-kind-of-file`, `TestServersThatCanKeepNoNotesRestartWithoutTheAuthority`, `disk_gap_test.go`, `older-copies-keep-a-revocation-without-room-for-notes` | **Two weaker promises, for safety.** An upgrade from format 1 needs the authority, and a server that can keep no notes does not start. |
| `TestNotesThatHangStopNoChange` | **A weaker promise, for safety:** changes wait if all notes hang. Its successors demand that, and that one failed note stops nothing, within 3 s where it was 2. Neither has just one note *hang*. |
| The hiccup in `laggard_test.go` | **Looser** by one arena, and stricter about waits and fsck. |
| `TestAnUnusedTrashCostsOneBlindWrite…` | **Looser** by one key, for the totals of directories. |
| `hostile` | **Looser.** A mount may make nine more calls, and the fuzzer lifts any quota on the root before it checks that writes work. |
| The transcripts of `vfs` | Two now fail a sync, one refuses a load that it served, and one loads its page earlier. Three only gain an expiry. None accepts other bytes. |
| `samba-exclusive-open-excludes-across-gateways` | As strict about the two opens, but it passes because only one gateway serves. |
| `TestDisksThatAllWentBackByOneChangeServeNothing` | As strict. Its three successors accept the confirmed value or silence, and never the old value. |
| `TestTheOrphansOfManyDeadWritersShareTheirScans`, `dead-writer-costs-the-same-at-any-size`, `TestALockThatGivesEBADFIsNotHeld`, `upgrade-keeps-a-restore-honest` | Stricter. |
| `TestReclaimingSurvivesAPowerCutAtAnyStep`, the packing test, the sabotage of the log's sync, `acls-cost-a-stranger-no-requests`, `ration_test.go`, `route_test.go`, the simulation's wait for block servers | As strict. Each follows the code that it tests. |
| `fusedev/drain_test.go`, `proc/writers_test.go`, two tests in `proc/census_test.go` | They went with the guesses that they tested. The two tests in `fence_rejoin_test.go` that could be skipped now always run. |

One more promise is weaker, though no test was loosened for it. A stopped mount's maps and `sendfile` can give an input's old bytes after 4 s, where it took a lease (`stopped-mount-sends-no-old-input`).

**The split of overwritten pieces.** We found no loss in ordinary running. New checksums cover only bytes that matched the old, the transaction compares the piece and its extents again, and a part's key stays within its piece, so a paged listing misses none. Two things concern recovery.

- **A salvage recovers less.** In the simulation we wrote 1 MB, copied the metadata, overwrote the first 64 KiB, and salvaged from the copy. At `98c292b` the old file read whole. Now a read from its start fails and fsck names it, though its middle still reads. The runbook allows that.
- **Open, and known only from reading.** `areStillDead` and `readDead` look for an owner only at a dead piece's first byte. But fsck can now give a file a later *part* of an original, where it lies. If that original still waits to be discarded, the part goes with it.
  That needs block disks from before a compaction, a split since then, and a record of the original's death that lasts until the repair. They should look at the whole range. No test shows it.

**The note that is synced beside the log** (`6f669368`). We found no loss. Nothing is acknowledged until both are synced, and a copy is replayed only onto the same boot's previous mark. Any other write to the log in between forces the older order.
The note's own mark can now be about a second behind. So `joined/NAME.writes/` must be kept with it, or a rollback by less than that is left to the witnesses.

## Failures of format 6 that are not explained

All were on a busy machine, and each case held when it was run again with less beside it. Load is the likely cause, and was not proved.

| Case | Outcome |
|---|---|
| `TestACallFromBeforeAFenceFailsHoweverSoonTheMountRejoins` | **An old `unlink` removed a later frame,** once, at a load of 270, with a change to the census that was [then taken back](decisions/write-intent.md). Without that change it passed 120 of 120 runs, eight at a time on four busy cores. That does not clear the census's rule that a thread which has run for 5 ms has left its call. That rule, and three other gaps, have [since gone](decisions/calls-across-a-fence.md). |
| `overload-holds-no-election` | It failed once, with no election and 39 errors, while six other cases shared its three cores. The errors were not examined. |
| `busy-directory-moves` | It failed once, at 16.5 s against a limit of 12, with 48 mounts on three shared cores. |
| `unread-replies-are-bounded`, `slow-holder-delays-briefly`, `fenced-credential-changes-nothing`, and four cases of fences and writes | Each gave no verdict once, on a time limit or a broken script. |
| `refused-write-leaks-through-no-map`, on an emulated 6.1 | It gave no verdict in one run of five. No log was kept. |

Every case that needs no other kernel also ran once on a build from before the last fixes, sixteen at a time on twelve cores, beside the checks. Apart from the listed failures and four that were mended since, these did not hold.
Each held when it was run once more on `e046175`, with more cores, so the cause of none is known.

| Case | Outcome |
|---|---|
| `many-maps-outlast-a-short-outage` | All 40 programs had failed or were still syncing after 40 s. The case does not say which. |
| `thinned-archive-heals` | The emptied server held all its bytes, but was still catching up after 60 s. |
| `fresh-checkout-is-clean`, `many-open-files-fence-nobody`, `nfs-lock-is-not-reclaimed-after-another-holder` | No verdict. |

## A clean stop that ran out of time

Seed 29 of the simulation failed in the checks at `ba13d29`, and in 10 of 67 repeats. A mount that stopped 2 s after a power cut of all servers gave "no answer", and its epoch was never revoked.
`Client.Close` gave one timeout to its waits for releases and reports, which may fail without harm, and to leaving. We take those waits to have met the recalls that follow an election, but did not trace that.
Once all is published, leaving now has a timeout of its own, and 128 of 128 repeats pass with the test unchanged. So a stop during an outage can take twice the patience.

## Cases that left the checks' lists

`make check` may run only cases whose verdict needs neither the clock nor a race to go one way. These were added after `98c292b`, and have been taken off again. They are unchanged in `cases/`, and must now be run by hand.
Only the first was seen to fail. The others were judged by reading.

| Case | List | Why |
|---|---|---|
| `overtaken-read-of-pages-sees-one-state` | `emulated` | It took over 120 s on an overloaded machine, and gave no verdict. It stays in `quick`, where it took 6 s in that run. |
| `leased-name-goes-beside-a-lock-waiter` | `emulated` | A `stat` must end in 15 s, which is tight under emulation. It stays in `quick`. |
| `killed-mounts-file-replaces-nothing-after-a-late-map` | `emulated` | The kernel has 1 s to report a last close before the mount is killed. |
| `leased-names-go-at-once` | `quick` | Six names must all be leased at one moment, within 40 s. |
| `disk-cache-outlasts-its-mount` | `quick` | A new mount has 1 s to take in its cache. |
| `disks-mounted-over-the-data-are-not-believed` | `quick` | A mount must start with a patience of 2 s. |
| `hidden-read-into-a-map-is-kept-or-fails-its-sync` | `quick` | A read must begin before a timer of 0.3 s closes its descriptor. |
| `full-quota-refuses-write-and-loses-nothing` | `quick` | Another mount has 1 s to hear that the quota is full. |
| `killed-unsynced-unseen-write-is-whole` | `quick` | It provokes a race between a write and a kill. |

Two older cases gave no verdict in that same run, and are still listed. `plain-write-beside-a-dirty-page-survives` took over 120 s on Linux 6.1. In `killed-long-write-through-pages-leaves-no-part`, each call was over before its kill.

## Two tests that the checks at `ad4eec9` failed

[The fifth reading](#the-fifth-reading) covers these changes.

| Test | Change |
|---|---|
| `killed-long-write-through-pages-leaves-no-part` | It gave no verdict in four runs of four. It killed its writer once a `stat` showed the file growing, but a `stat` now waits for the whole call, about 0.1 s. So it kills once the writer has slept eight times in the call. The judgement is unchanged: it holds in six runs of six, and at `0d7faa3` 3 of 3 calls are left in part. |
| `TestNoConfirmedPieceIsLostWhileServersComeAndGo` | Seed 8 failed in about one repeat of five, with a piece intact on three servers. A move had begun just after `status` said that all was healed. We did not trace which rule began it. Too few copies still fail at once. Too many now wait once more for health, and must then be exact. 96 of 96 repeats pass. |

`overload-holds-no-election` held 3 of 3 at `98c292b`, and failed 5 of 6 after this work on commits and overload. **That is an open regression,** and is listed as one. The suspects are the moving of leads by service time, and the rule that a slow note is a stall.

## A dead piece of which a file has a part

The fourth reading's possible loss was real. `TestADeadPieceIsKeptWhileAFileHasAPartOfIt` plants such a row, and the file's bytes were discarded. Both checks now look for an Owner anywhere in the piece. The test covers `readDead`, and not `areStillDead`.
Each dead piece now costs a scan where it cost a point read, which has not been timed.

## Speed work and the order of the rules

Speed work was to begin once every known loss had an end. It landed after that, but four pieces were written earlier, on branches: leased names, fewer calls, inputs in the page cache, and the shorter commits. The disk cache and the work on overload landed earlier.
A second reading then found that three of those ends were not proofs, since an error or a cure exists, and two more wrong answers were found on stopped mounts. All five are open, and in the README. **They go ahead of further speed work.**

## The fifth reading

The reader wrote none of the code, and had four cores of a busy machine.

### Every case, at `3b7a74c`

All 1,014 cases that run on Linux 7.3 ran once, eight at a time. The 18 that need another kernel did not. 975 held, 29 failed and 10 gave no verdict. **None showed a loss or a wrong answer that was not listed.**
25 of the failures were listed ones. Two listed cases held: `overload-holds-no-election` and `bound-directory-shows-a-first-acl`. Second runs, with less beside them, only served to sort the rest.

| Kind | Cases | What is known |
|---|---|---|
| False error | `read-of-many-extents-ends` and its twin beside a local writer | A read ran out of patience. Both held on a second run. Side by side, one read takes 5.0 to 7.2 s at `0d7faa3`, and 5.6 to 8.0 s here. |
| False error | `idle-reader-fails-no-sync-of-a-map` | `msync` gave `EIO` beside an idle io_uring. It held on a second run. The cause is not known. |
| False error or clock | `many-maps-outlast-a-short-outage` | All 40 programs had failed or were still syncing, as once before. It was not run again. |
| Out of date | `slow-holder-delays-briefly` | It sent a poll in the form of `f7c9a75`. It is mended, and holds. |
| Clock | `replaced-mount-overwrites-nothing`, `disk-lacks-last-second`, `disks-that-lack-one-write-lose-nothing`, `locked-mapping-loses-no-update`, `msync-takes-a-store-beside-a-fault`, `read-sees-a-store-beside-a-fault` | No verdict. Each held on a second run. |
| Too heavy | `many-open-files-fence-nobody`, `sigterm-publishes-a-growing-map`, `thinned-archive-heals` | No verdict, and not run again. The reader's own limit of ten minutes ended the last. |

### Changed tests

| Test | Verdict |
|---|---|
| `killed-long-write-through-pages-leaves-no-part` | As strict. A whole call sleeps 66 times, and a call of 1 MiB four times, so the kill comes after about three parts. It still fails at `0d7faa3`. |
| `TestNoConfirmedPieceIsLostWhileServersComeAndGo` | It was looser than its note said. The wait is in a helper that other tests share, and a wait for one piece gave later pieces time to regain a missing copy. The helper now looks at every piece before it waits. We traced the move to `spread`, which gives an emptied server its share, so the wait itself is right. |
| The tests of revocations (`86d8be0f`) | Stricter, since every role must be refused. `second-restore-needs-no-authority` now needs `--forget-revocations`, which is a real loss of function. |
| Six cases and one test of a killed writer's offset (`56b2adf3`) | Looser, as the new rule demands: each accepts `EIO`, and still checks every byte. None now asserts that `lseek` gives the end of the killed write, and it no longer does. |
| The guard's three (`efe8470b`) | The unit's kill mode and the transcript follow the design. The test of a loan's end now has a guard that is never late, so only `bound-directory-shows-a-first-acl` tests the real deadline. |
| `leased-names-go-at-once`, `open-file-shows-a-changed-acl`, `overtaken-read-of-pages-sees-one-state`, and the table in `speed_test.go` | As strict, or stricter. |

### The last five losses

| End | Verdict |
|---|---|
| Revoked administrators and servers | The cure stands. With the authority away, 40 kills of every server during its start, beside two emptied disks, needed no operator, and a revoked administrator was refused whenever it tried. `meetingTime` is a timer in the place of a condition. |
| A stopped mount's pages and ACLs | Its first form killed a mount that was stopped for 7 s of a 10 s lease. That is mended. 480 readers that queued behind loads in hand, and 360 reads after sizes had changed behind pending stats, got nothing stale. With 234 MiB of stores, a map read its own lost stores after the fence in 2 runs of 3. |
| The guard's proofs | Those for two stopped processes and for an abort agree with the sources of 6.1, and the first with 6.12's. For 7.3 there is no source. The stores that `sendfile` reads are a choice and no proof. |
| An unseen write that an exit cuts short | Its first form lost finished writes in silence, on 7.3 and 6.1, if the ring had a timeout pending. That is mended. A write whose request cannot be found is still open. |
| A seek into a killed write | A true error. |

On an emulated 6.1, `stopped-mount-maps-no-old-input` and `bound-directory-shows-a-first-acl` held. The cases of a killed mount, an aborted one and the seek ran out of time there.
`short-pause-spares-a-mount-with-many-stores` gave `EIO` from `msync` in one run of four after its fix. Its log was not kept.

## Speed work and the losses that remain

Speed work began once the five listed losses had been given ends, and two regressions of those ends were mended. It did not wait for what that work had turned up, which is still open:
a stopped mount's own lost stores, maps under an exclusive delegation after an administrator's fence, and an unseen write whose request cannot be found. **They go ahead of further speed work.**
For half an hour inputs in the page cache widened the second of these, until `6d179076`.

The checks failed at `de8b12e8`, beside eight other builds, because seed 62 of `sim/features` ran out of its two minutes. It needs 22 s of CPU, and passed three times of three alone. The load that takes snapshots was then bounded, which changes what those seeds do.

## A slow refill

`thinned-archive-heals` failed once after `f308324e`, on cores that it shared with a soak: block1 held all its 54 MiB, and was still catching up after 60 s. That commit retires crowded arenas, so we suspected it. That was a wrong guess: the case had [failed in the same way](#failures-of-format-6-that-are-not-explained) before it, and a proof reads an arena's rows whether or not it is retired.

**The cause is the proof's processor time.** We ran the case at `b2a424cb` without its limit of 60 s, on cores that ten other cases shared and that lost about 40% of their ticks to the host. Its deletes ran out of time there, so 2,997,248 files were left, and not 2,430,000.

| | |
|---|---|
| Outcome | block1 caught up after 378 s, and then served the file alone. |
| `Verify` calls to block1 | About 11,720, at 256 pieces each. So each piece was proved once, and nothing was begun again. |
| Processor time | 151 s on the metadata server, or 50 µs a piece, and 14 s on each block server. It rose evenly throughout. |
| Profile of the metadata server | 60% was in `holdingUnder`, which reads a piece's row and scans its file's extents, each with a seek of its own. |

At that price the case's limit needs two whole cores. So it fails on a machine that cannot give those, and nothing is stuck. The case is unchanged, and we have no verdict from it on a quiet machine at this commit.
To read a batch's extents with one iterator should save most of the seeks. That has not been tried.

## A hundred guards

`burst-of-readers-loses-no-server` has 100 mounts on one machine, each reading a cold input from slow disks. At `b2a424cb`, on four crowded cores, the mounts fell silent for long enough that their guards began to drop pages.
Read-ahead had locked up to 8 MiB of each file, and a guard [takes a thread for each locked page](decisions/guard.md). The guards had up to 2,186 threads each, the machine's 32,768 process IDs ran out, and guards and other cases' servers crashed. We ended the case.
Some mounts had failed loads of their unchanged files with "a read that began before the file changed is still under way". A load gives that after waiting 4 s for another's look at the readers, which goes through every thread of the machine. We infer that this look was the slow part, and did not measure it.

With five mounts, and disks slower in proportion, every read succeeded. So slow disks alone did not cause it. Both are listed among the known issues, and neither has a case, since one would harm whatever ran beside it.

## Two transcripts that depended on the order of goroutines

`TestTranscripts` of `vfs` failed in the checks at `c104cd08`. In 480 runs, `input-loses-its-delegation` then failed 14 times and `write-through-pages-without-room` 4 times. Each starts a recall beside the call that is being written down, and either could speak first.
The fake kernel's loads and locks now take a moment of virtual time, which settles the order. The first transcript gains the recall's own `expire`, and no other line of any changed. None of 3,840 runs has failed since.
A second reader found it as strict, and neither order a bug. The order in which the load goes first is no longer exercised.

## Two runs of the checks on a starved machine

The checks were run at `3744b583` and `14dee916` beside other work, with load averages of 300 to 1,200, and up to 40% of the time stolen. Both had failures, and we ended both.

| Step | What we know |
|---|---|
| The race detector on the simulation, its sabotage, `client`, `meta/check` and once `store`; four seeds of `sim/features` | They ran out of time. |
| The demo, three cases on Linux 6.1, and `git` in `TestRealPrograms` | They failed in the first run, where the demo's load made 9 files a second, and passed in the second. |
| `read-into-a-map-is-kept-or-fails-its-sync` | A sync failed though nothing had dropped its pages, which is a false error. On crowded cores it did that in 13 runs of 28 at `b2a424cb`, and 10 of 28 at `42c369bb`. No run lost a byte in silence. We have not found the cause. |

A torture (seed 778393660) also failed its rule of healing within two minutes, on three or four such cores, before and after that day's changes. It held on eight.

## Moves that wait for a second

On a quiet machine, the checks at `aac268cc` failed on one of 500 new seeds. Three mounts moved directories into each other with no fault, and all waited about a second. One had a patience of 1.5 s, and gave up. Nothing was lost or wrong.

    bin/sim.test -test.run Seeded -sim.seed 517647331289716 -sim.count 1 -sim.repeat 40

That failed in 10 runs of 38 there, and in 10 of 14 at `b2a424cb`, so it is not new. The wait is that of a claim's lifetime, so we guess that the moves' claims and prepared parts wait for each other across partitions until a claim lapses. We have not traced it.
It has since been [traced and fixed](bugs/names/bug-crossing-moves-lost-their-place-in-line.md).

## Tests that changed with level 2

One case of the last release left the checks for a time: `idle-reader-fails-no-sync-of-a-map`, below. `killed-copy-is-whole` came with a fix, and left with it, since that fix dropped finished copies. Both have since been mended. The second readings are by models that wrote none of the changes.

| Test | Change | Second reading |
|---|---|---|
| `lab/hostile`, `makeAsRoot` in `cmd/paddock`, and `cases/programs/protocol.py` | Their joins give a level, since a new filesystem has level 2. | As strict. |
| `TestASetThatWentBackOnPurposeIsRestored` | It gives `KeepLaterSets`, as an operator must. `TestARestoreRefusesASetThatWasNotPutBack` has the refusal. | As strict. |
| `TestAServerThatRanThroughARestoreStopsAndIsRefilled`, now `…IsRefilledOnceThatIsDeclared`, and `TestAServerThatWasIdleIgnoresOneThatRanThroughARestore` | With no restore declared, they required that the running server gives its later history up. That was [the bug](bugs/store/bug-a-rollback-was-believed-after-one-answer.md). They now require that the others stand by, declare the restore, and go on to the same checks. | It fits the new rule. A sleep was replaced at the reader's request. No test now covers the exit of a running server that has not heard the lost mark. |
| `TestAnotherUsersLimitOnFilesIsSeen`, `TestStorersAreThoseWithAWritableSharedMap` | They take a second result from the function that they call. | As strict. |
| `mount/guard/sweep_test.go` | It was rewritten with the sweeper. The rules for kills and ranges that it tested are gone. The new tests ask for fewer threads, and for no kill unless a write-back is held back. | Weaker in three places, which hid two bugs. Tests were then added for unknown locks, the kill for lack of threads, and the cut after a lapse. Nothing tests the exact due time, or that no range is cut after the end. |
| `mount/vfs/testdata/lapse-beside-a-load.txt` | It no longer expects the mount's own sweep, which is gone, but that the guard is told of the pages. | Weaker by itself: `timesOf`, which links the two halves, has no unit test. |
| `mount/cutoff_test.go`, `client/delegation/holder_test.go`, `vfs/transcripts_test.go` | They share a helper with new tests, or follow new signatures. | The first is as strict. The others have had no reading since. |
| `TestKeptRoomGoesOnlyToWritesThatAskForIt` | It failed the checks at `a252501a`, and 140 runs of 3,000 alone, in code that has not changed. It compared two readings of the free room while a new server primes chunks, each of which is out of the pool meanwhile. It now waits for that, and passed 3,000 runs. | As strict. |
| `idle-reader-fails-no-sync-of-a-map` | Unchanged, but out of `cases/quick`. It gave its false `EIO` in the checks at `d3b41d92`. With 40 runs at once it fails 49 of 80 there, and 23 of 40 at `b081fdbd`, so it is not new. It is back, since [one cause](bugs/writes/bug-a-killed-bystander-gave-up-others-writes.md) and [the other](bugs/maps/bug-a-starved-look-took-a-stranger-for-a-reader.md) were mended. | None. |
| `TestOneOutsiderThatWentBackTooOrIsEmptyProvesNothing` | Unchanged. It failed the same checks, and 7 runs of 32, and it was right. Two empty outsiders had a server's old mark by hearsay, and counted as remembering it. Only a mark that the outsider overheard itself now counts. A server of level 1 keeps none, so a start after a power cut waits for the whole of a set of those. | None. |
| `cases/run-all`, `cases/on-kernel` | The first leaves out the new cases that boot systemd. The second copies `deploy/` into the guest. | As strict. |
| The simulation's block disks | They have a file's identity, which differs on a bare mount point. | As strict, but no test of a bare mount point now has a file without one. |

The seed of the crossing moves, and seed 30 of `sets`, each passed 200 runs of 200 after their fixes.

## Tests that changed with the speed work

No test left the checks. The second readings are by models that wrote none of the changes.

| Test | Change | Second reading |
|---|---|---|
| `wire/ration_test.go` | `begin` no longer blocks, so the harness notes a call when it proceeds. | As strict. |
| `store/window_test.go` | It follows the window's new signatures, and has more kinds of range. | Stricter. |
| `store/unapplied_test.go`, `grant/watch_test.go`, `client/intent_refused_test.go`, `fusedev/backlog_test.go`, `fusedev/notify_test.go` | They follow new types and signatures. | As strict. |
| `sabotage/sabotage_test.go` | A helper was drawn out, with the same flags. | As strict. |
| `internal/encodings.txt` | One line names a new Go type, which is sent as the old one was. It was edited by hand. | None. A cluster that mixed this build with `b081fdbd` held. |
| `mount/costs_test.go`, `acls-cost-a-stranger-no-requests`, `mount-all-skips-what-is-mounted`, the top's handle in `mount/export_test.go` | Lower ceilings, and more checks. | Stricter. |
| `killed-copy-is-whole` | `BESIDE=1` adds another writer, for a new expected failure. | As strict. |
| `killed-copy-keeps-the-calls-before-it`, which is new | It has 6 of its finder's 12 rounds, and excuses a loss for each call that the mount logs as given up. | Slightly looser, since the excuses are counted over the whole log. It fails 3 of 3 on the broken build, and used no excuse in 10 runs. |
| `killed-copy-leaves-its-file-incomplete`, which is new | Its set-up gained a pause of 0.2 s. | Slightly looser. The pause avoids a real window: a copy that is killed just after another descriptor's close is kept, and its file is incomplete. |
| `loaded-cluster-rolls-from-level-1`, which is new | It waits 90 s for health, and not the 60 with which it [found a bug](bugs/blocks/bug-status-counted-healed-arenas-as-at-risk.md), since `b081fdbd` still has that. It holds on the last code of the speed work. | None. |

The checks failed at `c2b840f7`, in two places. Both were faults of the system, and neither test was changed: [a dead mount's watch](bugs/store/bug-elections-prolong-a-dead-mounts-watch.md), and [the torture's drive](bugs/mounts/bug-a-drive-could-not-be-attached.md).

About 450 cases outside `cases/quick` ran on builds from `08d1b380` to `a560467b`, several at a time on few cores. One showed [a wrong write](bugs/fences/bug-a-new-container-suspected-no-lost-lock.md) that the checks would have missed. These also did not hold:

| Case | What was seen |
|---|---|
| `dead-writer-costs-the-same-at-any-size` | It counted two pages for one in 3 runs of 5, against none of 4 at `44d7000d`. It has failed so before. With a pause after the bulk load it held 3 of 3, so we infer that it counts the sweep of the loader's own arena. The case is unchanged. |
| `open-textures-are-read-soon-after-an-outage` | It failed on two starved cores, at `44d7000d` too. One run of the new build had 13 reads give `EIO`, and had not recovered in 130 s. On eleven quiet cores each build held 2 of 2. |
| `overload-holds-no-election` | It failed 2 runs of 6 on noisy machines, before [the fix of a busy leader's judgement of its disk](bugs/store/bug-a-busy-leader-blamed-its-disk.md), and held 2 of 2 after it on a quieter one. |
| `busy-tree-changes-quickly`, `read-of-many-extents-ends`, `writes-recover-from-a-policed-link` | Each failed on starved cores, and held with more. |
| About thirty others | They needed another kernel or program, or did too little in their time. Of five that were tried at `44d7000d` too, none differed. |

## Tests that changed with the fixes of backlogs, healing and promises

The checks failed at `9222b13d` in `TestAServerThatRanThroughARestoreIsRefilledOnceThatIsDeclared`. That was [a fault of the system](bugs/store/bug-a-late-server-made-a-majority-for-a-leader-that-went-back.md), and the test is unchanged. They passed at `0bd0160f`.

No test left the checks. The second readings are by models that wrote none of the changes.

| Test | Change | Second reading |
|---|---|---|
| `TestASnapshotHoldsUpNoChange` | It demanded that a view of a whole partition does make writers run again, as its control. It now demands that no view does. | Stricter, but nothing in it shows that the count of conflicts can move. |
| Three tests of tickets and locks in `store`, `meta/files_test.go`, `history_test.go`, the roster's, the sabotage's and the cache's tests, `arena/farm_test.go` | They follow new signatures. | As strict. |
| `diskcache/cache_test.go` | It follows new signatures. | None. |
| `TestALearnerThatLeavesAndRejoinsDuringItsSnapshotCatchesUp` | Its set-up waits until the leader hears the added server. | As strict. |
| `TestTheMarginCountsOnlyServersThatHaveCaughtUp` | It is built from servers' views, has three more rows, and a longer name. | As strict. It has only servers of level 1. |
| `TestTheLogIsNotCutBeyondWhatTheStateHasFlushed` | It has a small disk, so that its log is still cut. | The same checks. Nobody verified that the log is cut. |
| The simulation's metadata disks | They report themselves empty, and not half full, since a small one would otherwise be given no replica. | The same checks, in **an easier setting**. |
| `cached-inputs-fit-the-servers-memory` | It allows twice `--memory`, and not four times. | Stricter. |
| `many-quotas-let-servers-come-to-rest` | It takes `ROUND_TRIP`. | As strict. |
| The tests and cases that aim at the size of a full part | That is a page less, and they follow it. | As strict. |
| `ring-writes-are-published-only-without-a-descriptor` | It also watches for parts of a batch. | Stricter. |
| `TestTwoLookUpsInOneSystemCallGetNoGrant` | It was overwritten by mistake, and is back unchanged. | A tester noticed that. |
| `older-fsck-leaves-no-trash-half-off`, a tester's | If the old `fsck` is refused, it runs the new one. | None. |
| `TestSmallMovesWithinAFullQuotaLetNoCallIn`, which is new | Its file shrank with the threshold, so that it still counts as small. | None. |

New in the checks are `sim/margins`, seven cases in `cases/quick`, and two on Linux 6.1. These new ones are **not** in the checks:

| | |
|---|---|
| The simulation's `sickness` | 498 of 500 schedules passed, and [a lossy leader is sometimes slow](bugs/store/open-a-lossy-leader-is-slow-to-give-way.md). It clearly noticed 5 of 10 sabotages. |
| The simulation's `backlogs`, and the torture's `--backlog` and `sick` | The first passed 24 seeds, and the others one run each. |

`dead-writer-costs-the-same-at-any-size` still fails now and then. The loader's own sweep is not the cause: with a wait for that it failed 1 run of 9.

A tester read `loaded-cluster-rolls-from-level-1` as sound but not strict: it sets no limit on stalls, and does not check that level 2 is in force. It held after these fixes, at `0cc35adc` and a few commits more. That tester also rolled fixed sets with a backup before these fixes, and found the edited line of `encodings.txt` sound.

## A reading of all that had none

The reader, a model, wrote none of these changes. Its runs had two cores of a busy machine, with two to four cases at once and often a compiler beside them. Its own changes to tests have had no second reading.

### Changes from before `b081fdbd`

| Change | Verdict | What was done |
|---|---|---|
| `changed-inputs-give-one-state` accepted a length that the file never had (`6d179076`). | **Looser.** | Undone. No such length came in 7 runs, but [one read was mixed](#one-mixed-read). |
| `waiting-create-holds-up-no-input` stopped probing the name that is then made (`e51e1102`). | **Looser,** since it no longer tested a stale "missing". | It probes that name again, keeps its tighter limit, and held 7 of 7. |
| `seek-into-a-killed-write-stays` ignores an error from `close` (`e147374e`). | As strict. That is only after a try which it discards. | |
| `unfound-write.c` pauses until its task ends (`95866057`). | As strict. A task that took a short result used to end the case with no verdict. No case has a task that takes the result as it is ended. | |
| `TestOnlyADirectoryWhoseSubdirectoriesKeepChangingIsNoLongerGranted` asks twice (`59f6d934`). | As strict. It still demands exact counts of recalls, and a refusal must now outlast two questions. It forgives one refused grant, which costs only a call. | |
| The fuzzer of snapshots became `TestOutrageousRequestsSpoilNoSnapshot` (`31003bc0`). | **Looser.** It sends as many requests as the ten seeds did, but never new ones. | Thirty random seeds passed. It stays fixed, since a new seed can fail the checks for a change that is not at fault. |
| `sim/compaction` went from 250 seeds to 60 (`13f9de01`). | **Looser,** as a smaller sample. Each seed is judged as before. | Seeds 61 to 250 all passed by hand, in 850 s of CPU. The step stays at 60, for the time that the checks take. |

The bound on snapshots in the simulation, the cases of a killed writer's offset, the sabotage's search and the mix `backups` [had been read](reviews.md) [already](#the-third-reading).

### One mixed read

In one run of seven, `changed-inputs-give-one-state` got 1,500,005 bytes of which some were from before an overwrite and some from after. The looser form would have failed too. That run was starved, and took 98 s where the others took 53.
The manual allows that beside a write on the reader's own node, which makes a third of the case's changes. From another node it would be a bug, and **the case did not say which had written.** It now does.
About 1,000 more changes from both nodes, with faster readers and half of them beside six busy loops, gave no mixed read. So the cause is not known, and it is among the known issues.

### Cases that were outside the checks

| Case | Runs that held | Its time, s | Verdict |
|---|---|---|---|
| `stopped-mount-sends-no-lost-store` | 81 of 81 | 9 | **It is in `cases/quick` now.** |
| `unanswered-publication-excuses-no-later-loss` | 61 of 61 | 18 | It stays out. Its cut must fall within 0.4 s, and it needs connection tracking, which no step of the checks does. |
| `cached-input-is-never-stale` | 24 of 25 | 19 | It stays out. **Once a call had not ended after 80 s,** beside a compiler. We have no stack of it, and 59 more runs of that part, ten of them beside six busy loops, each ended. It is among the known issues. |
| `killed-writes-offset-outlasts-a-pwrite` | 48 of 49 | 7 | It stays out. Once the second try of the later line gave `EIO` too, so there was no verdict. That fits a write that was killed as it waited, which fails the file's writers. |
| `killed-records-through-the-pages-are-whole`, `seek-into-a-killed-write-stays` | 61 of 61 each | 6 and 4 | They stay out. They race a kill against a write as that one does, and the same error would end them. |
| `death-of-a-read-only-mapper-fails-no-fsync` | 10 of 11 | 13 | It stays out. It gave its false `EIO` again, which the known issues describe. |
| `rolled-back-set-loses-nothing` | 1 of 1 | 97 | It stays out, as too long. |
| `disks-mounted-over-the-data-are-not-believed`, `hidden-read-into-a-map-is-kept-or-fails-its-sync`, `full-quota-refuses-write-and-loses-nothing`, `killed-unsynced-unseen-write-is-whole` | 21 of 21 each | 7 to 11 | They stay out. [The reasons](#cases-that-left-the-checks-lists) are true of the scripts, and the list admits no such case. |
| `leased-names-go-at-once`, `disk-cache-outlasts-its-mount` | 1 of 1, and 3 of 3 | 18 and 22 | The same. |
| The three that left `cases/emulated` | Not run | About 60 each | They stay out. Two still run on the machine's own kernel. |

### Changes since `b081fdbd`

With the tables above, this names every existing test and case that has changed. The other test files that differ have only gained tests or rows.

| Test | Change | Verdict |
|---|---|---|
| `TestTheLogIsNotCutBeyondWhatTheStateHasFlushed` | It got a small disk in `9d0d1f63`, as above. | **It had become empty.** Without the flush that it guards it failed at `b081fdbd`, and passed now, since its log was never cut. It has two partitions and more bytes, and demands a cut. It fails 3 of 3 without the flush, and passes 300 of 300 with it. |
| `TestASnapshotHoldsUpNoChange`, once `TestASnapshotOfSomeKeysHoldsUpNoChangeToOthers` | It lost its control, as above. | It has one again: a reader that claims every key must make changes run again. |
| The guard's `TestPagesBeyondLockedOnesAreDropped`, `TestAMountIsKilledOnlyIfNoNoticeIsLeftAndItStillDoesNotRun`, `TestAMountIsKilledForOneLockedPageOnlyIfThatIsExposedAndItsTimeIsUp` and `TestARangeIsCutUnlessTheMountHasEndedOrItsKillWouldComeInTime` | They went with the old sweeper. `TestOnlyWhatIsDueIsTakenAndOnlyAnEarlierTimeWakesTheGuard` came to allow a second, and `TestRowsThatHaveBeenTakenAreUsedAgain` follows the new fake kernel. | The gaps named above are closed by `TestPagesAreTakenAtTheirTimeAndNoSooner` and `TestARangeIsCutUnlessTheMountHasEnded`, which each failed with its rule taken out. `TestOnlyADelegationThatLastsPutsOffTheGuard` has the times that the mount gives, but not those of a held mount. |
| `TestWriteBacksAreAnsweredOnlyAtTheLastCallOfASilentMount`, which is new | Since `8d7a654f` the guard of a silent mount may read the queue before the last call. | **Looser** in that, as the new rule is. It demands instead that nothing is answered before then. |
| `rwf-sync-is-durable`, `synced-filesystem-keeps-long-calls`, `unfound-write.c`, `write-cut-by-exit.c`, `TestAWriteIsWhollyVisibleOrAbsent`, `syncedWritesArePublished`, and `fullPart` in `mount/saved_test.go` | A full part fell from 1,044,481 bytes to 1,040,385, and from 256 buffers to 255 (`74a71746`). | As strict. Each aims at a call that ends just at a full part, and the old size would now miss that. The manual's bound fell by that page too, and the changelog says so. |
| `sim/sickness`, which is new | It ran seeds 1 to 16 in the checks, until `0bd0160f` took it out for its failures. `9d0d1f63` then cut the step to 9 seeds, since those draw no lossy link. | **That was a choice of seeds that pass,** and was not recorded. `7b775ba6` removed the limit, so `make sim/sickness` runs 250. [The bug](bugs/store/open-a-lossy-leader-is-slow-to-give-way.md) is open. |
| `partitionsLedApart`, in `TestRenameAcrossPartitionsIsAtomicWhenALeaderDiesAtAnyStep` | The checks failed at `1fadb025`, with both names there. During a hand-over it had compared the control partition with itself, so the test renamed a name onto itself. That came twice in 6,600 trials. It now skips that partition (`8818a33a`). | As strict. The test was wrong, and no assertion, delay or load has changed. |
| `client/delegation/holder_test.go`, `vfs/transcripts_test.go`, `diskcache/cache_test.go` | New signatures. The fake kernel has lost the mount's own sweep, and records what the guard is told. | As strict. |
| `TestAClaimOnWhatIsOnlyReadHoldsUpNoOtherReader`, `TestChangesThatHaveMetALockGoOnTogether`, `TestReplicasAreMovedApartOnlyWhereThatHelps`, `TestReplicasAndLeadsStayEvenAsServersComeAndGo`, `TestARosterWithTooFewServersIsRefused`, `TestFixedSetsStayWholeAsServersComeAndGo`, `TestLeaderWithAShorterLeaseWaitsOutTheWindowThatWasGiven` | New signatures. | As strict. |
| `sim/cluster_test.go`, `sim/schedule_test.go`, `judgeDiff` in the simulation, `noise` in `arena/farm_test.go`, `cases/programs/routes.h` | Two functions moved, a flag's help grew, a diff comes path by path, random bytes are made faster, and a ring's entry can be chosen. | As strict. |
| `aborted-mount-maps-no-old-input`, `one-sendfile-sees-one-state` | They moved from `cases/impossible` to `cases/quick`. The first list has `one-sendfile-sees-one-state-beside-another` instead. | Stricter. |
| `input-stays-in-the-page-cache` | Unchanged, and now [expected to fail](bugs/reads/open-a-new-input-asks-for-its-attributes.md). It was never in the checks. | It fails at `b081fdbd` too. |
| `older-fsck-leaves-no-trash-half-off` | As above. | As strict. After the refusal it demands that `status` still asks for a repair, and judges the same outcome. |
| `TestSmallMovesWithinAFullQuotaLetNoCallIn` | As above. | It must follow the threshold, or it would test a large move. |
| `lmdb-mutex-passes-on-only-from-the-dead`, `lmdb-waiter-hears-of-lost-stores`, three files `mutexes_test.go` and `proc/monitor_test.go` | They came and went with changes that were taken out (`a47d00b5`, `a1b5bdd2`). | No code is left for them to test. |
| `crossed-long-writes-do-not-stall`, which is new | With `WAY=append` it skipped 4,096 bytes, though its set-up had appended one more. | The test was wrong. It judges the same records. |
| `finished-copy-outlasts-an-execve`, `TestWritesBeyondAMountsMemoryWaitInPipesAndCanBeKilled`, which are new | The first can run one of its ways alone, and the second shares a function. | As strict. |
| `TestSimulationMissesEachSafeguard`, for the block server's sync | It also takes the healer's complaint that no copy is sound (`9b28fcec`). A reader's or the scrubber's came first in only 1 schedule of 1,170, so the search could run out. | **Slightly looser:** it no longer shows that those two would notice. The new complaint is of the same loss, and the seeds and limits are unchanged. |
| `TestOriginalsThatReturnAfterEmptyOrOlderDisksAreNotDoubted` and `TestARecallAndAShortWriteWaitForNoLongOnes`, which are new, and the tests of detours in `wire` | The first shares its set-up, and waits until both servers count as down. The others check more. | As strict, or stricter. |
| `every-syncfs-hears-of-a-failure`, `overtaken-move-is-not-interrupted`, `sigterm-ends-a-close-in-any-thread`, `slow-names-a-path-in-a-snapshot`, `copy-that-an-outage-refused-fails-its-target`, `direct-read-into-a-map-survives-i386`, `killed-bystander-fails-no-write`, `syncfs-hears-of-a-loss-that-another-heard`, `ended-mount-spares-its-successors-placeholder` | They wait until a process that they pause has stopped (`freeze` in `cases/lib.sh` and `case.py`). With `SIGSTOP` made 150 ms late, the first seven had failed or could not run. None was seen to without that. | As strict. The outage is now sure to have begun, and no check or limit has changed. |
| `TestCopiesCheckEachOthersFiles`, `TestAnotherCopyFindsFilesThatOnlyTheirWriterCanSee`, `TestCopiesShareOneDirectoryAndMerge` | The first failed on a busy machine, since its inputs were not ready by the agreed start. On that error alone they begin again with a later start (`113eb568`). | As strict about results. They no longer bound the time of the set-up to 3 or 5 s, but to over a minute. |
| `TestALookAtMapsIsGivenUpOnlyForAProcessThatMayHoldThem` | A new signature. | As strict. |
| `idle-reader-fails-no-sync-of-a-map`, `TestCreateSucceedsWhereverAFlickeringLinkLeadsAndWhoeverMakesIt` | Unchanged. On busy cores the first gave [a false `EIO`](bugs/maps/bug-a-computing-stranger-failed-a-sync.md) twice, and the second [`ESTALE`](bugs/names/bug-a-lingering-link-failed-a-create.md) once. | Both were faults of the system. |
| `read-into-a-map-is-kept-or-fails-its-sync` | Unchanged. [One cause](bugs/maps/bug-a-starved-look-for-aio-failed-a-sync.md) of its false `EIO` is fixed. | **It still fails** when three copies and seven other steps share five cores. The mount then dropped the pages of reads that still counted as under way, and why was not traced. |
| `TestARestartLeavesNoPathOfAnInnerMountBare`, `TestAStoppedMountStoresNoMoreOfARead`, `TestOnlyAnotherFilesystemsFramesExcuseAStarvedReader`, which are new | Each has one more check, for a bug that a tester found in its fix. | Only lines were added. |
| `TestStoppingAMountKeepsEveryStoreThatDidNotFault` | Its process crashed in the checks at `478f067c`. The race detector probes the address of an atomic store and then makes it in its own code, where Go cannot recover a fault. A small program crashed so at once, and took 2,000 faults with a plain store, which the test now makes. | As strict, by a second reader. No other test makes an atomic store to a map. |
| The tests of `kv` and `client/data` | They keep to one thread under the race detector, and run again without it, as other packages on virtual time do (`ec13222d`). | No assertion changed. |

The scenarios of `internal/lab/sim` were repeated 8,260 times in all after `partitionsLedApart` was mended, and 2,250 new schedules were run. None failed. The other packages on virtual time had about 480,000 runs of single tests, most of them cheap ones, and no failure but seven that the repeating itself caused.

The steps with real clusters were also repeated, seven to fourteen at once on five cores. Of 885 runs of cases 12 failed, and of 413 runs of tests 3. Those that are not above fit [slow searches of `/proc`](bugs/maps/open-searches-of-proc-are-slow-on-a-crowded-node.md), but for one that the tester's own harness caused.

The testers' scripts for the known bugs of `b081fdbd` are in `cases/` as they were written, but for comments, `cached-inputs-fit-the-servers-memory`, `many-quotas-let-servers-come-to-rest`, and those above that now wait for a pause.
