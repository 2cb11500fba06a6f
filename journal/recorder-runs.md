# Format 6 under an independent recorder

An independent recorder, which shares no code with Paddock, ran loads through six mounts while it killed, paused, cut off and fenced nodes, and replaced their disks.
It recorded every call, and held the record to the promises. Each run ends with a reading of everything, `fsck --verify-data`, the deletion of every file, and a restore of each backup.

Each seed was new, and ran once, on five cores of a machine whose load average was 50 to 420. These are all the runs, in their order. Neither the loads nor the checker were changed for them.
The two mounts that used to lack root's powers were ordinary ones.

| Seed | At | Form | Calls | Faults | Lost | Wrong | Other needless errors or waits | Needless errors after a mapper's death | Necessary errors | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 7101 | `ad1ee7f0` | Every load | 62,200 | 30 | 0 | 0 | 5 | 10 | 2 | **Fails** |
| 7102 | `91cd81e4` | Tasks are killed too | 64,202 | 32 | 0 | 0 | 3 | 0 | 2 | **Fails** |
| 7103 | `f8af47dd` | The disks fill | 15,093 | 23 | 0 | 0 | 0 | 0 | 0 | Holds |
| 7104 | `a6ab3e72` | Power cuts, three faults at once | 49,239 | 41 | 0 | 0 | 0 | 0 | 0 | Holds |
| 7105 | `a6ab3e72` | Five metadata servers, rebuilds, two backups | 47,906 | 29 | 0 | 0 | 6 | 0 | 0 | **Fails** |
| 7109 | `b75ade20` | Power cuts, disks, drains and scrubs, under four heavier loads | 37,447 | 39 | 0 | 0 | 0 | 0 | 0 | Holds |
| 7106 | `b75ade20` | The disks fill | 14,930 | 25 | 0 | 1 | 0 | 0 | 0 | **Fails** |
| 7108 | `666524f5` | Every load | 41,026 | 27 | 0 | 0 | 0 | 4 | 0 | **Fails** |
| 7107 | `4c6b0077` | Permissions, still directories and inputs, harder | 45,293 | 34 | 0 | 0 | 0 | 0 | 0 | Holds |

The runs from 7104 on have the new healing, the block servers' checksums and reserved room. The loads call `fallocate` for one byte only, so they do not test that a reservation holds.

## The violations

| Seeds | What | Cause |
|---|---|---|
| 7101, 7105 | Eleven commits of SQLite in WAL mode were still waiting 20 s after the last fault, and took up to 92 s. | They match the open bug `sqlite-wal-goes-on-after-a-death`. No committed row was lost. |
| 7101, 7108 | Fourteen `EIO`s for the users of a shared map. | Each followed the fence of another mount that had used the map: the open bug `death-after-a-look-fails-no-map`. |
| 7102 | Three `syncfs` calls gave `EIO` on healthy mounts. | Before each, its mount had logged that it dropped a killed task's unconfirmed writes: an interrupted write once, and a close that another node overtook twice. [The manual](../docs/races.md#writes) says so. The recorder excuses that only for one of its loads. |
| 7106 | After a restore, `status` never said that all was well. | It was right. The backup was taken while the load had filled the disks with 1,092 MiB, and the restored ones held 1,089 MiB, or 91%. Its only problems were about room, nobody was catching up, and every read and the `fsck` passed. The recorder takes any problem for a violation. |

## Revocations, as an operator

The authority was kept apart from the servers throughout.

| Trial | Outcome |
|---|---|
| An upgrade from a killed `0d7faa3`; a clean restart; ten kills of every server as it starts; a restart with one server down; notes that turn read-only and back; a new machine for one server | None needed an operator. The revoked credential was refused after the upgrade, by the new machine alone, and at the end. |
| A backup of format 5 or 6, restored on new machines away from the authority | No mount was admitted, even an administrator's, and even after a restart. After `status` beside the authority only the revoked one was refused, though every server was killed at once. A second restore kept both revocations. |
| Stopped copies of format 5 or 6 on new machines | No mount was admitted until `status`. |
| The same, where `joined/` cannot be written | Format 6 held. **Format 5 admitted the revoked credential.** The systemd unit leaves a server so until somebody makes that directory. |

The last is fixed in `a6ab3e72` (`older-copies-keep-a-revocation-without-room-for-notes`). A disk of formats 2 to 5 does not say whether its server kept notes, so one without a note is now taken for a copy.
The price is that a farm which could never write notes needs one `status` beside the authority after its upgrade. We preferred that to a forgotten revocation.

The argument of [Why no server can know](../docs/store.md#why-no-server-can-know) is sound, provided that whatever was left out is something that the promises let stay down.
Its second way out omitted that the servers admit revoked credentials between their start and the restore. It now says so.

## A second reading of changed tests

This covers [the changes](fault-tests.md#tests-that-changed-with-format-6) for root's mounts, for maps and for the servers. They are as strict as before, or went with mounts that are now refused, except for these.

- A deleted subtest of `TestCallsThatAreNotCounted` was the only check that we found of a long synced append through the pages beside a reader. A process with an io_uring still takes that path. `long-append-through-the-pages-is-whole` restores the check, and holds.
- `report-after-a-killed-job-follows-its-write` is looser: it no longer wants a line whose write was refused. So is the program of the synced writes through io_uring, which accepts a refusal if the file then has none of the bytes.
- One promise is weaker. A restore on the farm's own machines used to need no authority, and now keeps mounts out until one comes. `second-restore-needs-no-authority` holds only because it mounts nothing.
- `lost-lock-bars-a-map-beside-a-reopened-file`, which is new with this format, was changed to let its bystander die of `SIGBUS`. Its author had not listed that.
- `changed-mode-binds-without-handles` and `new-task-with-an-old-number-may-write-without-ptrace` went together with their controls, and have no twin for an ordinary mount.

## Seeds 7201 to 7213

These ran on six builds from `97d6e3c` to `dd5cf61`, in all three forms, on an overloaded machine. None lost anything. Two held outright, and nine failed only by needless errors or waits, most of them after a mapper's death.
Seeds 7207 and 7212 each report one change that took effect after a fence. Both were an `input.set` that began on a paused mount, and ended 0.5 and 2.2 s after its rejoin. That operation begins with a `stat`, which waits out the pause, so the change probably began after the rejoin.
The record had no time for the change itself. Seed 7207 also has an `EROFS` 8 s after a rejoin.

**The first was the recorder's fault.** It now notes when such an operation has finished reading. Seed 7290 only paused mounts, at `3b7a74c`, and the old checker again reported two changes after a fence.
Their first changing calls began 0.37 and 0.46 s after the mount woke, which was 1.7 and 5.7 s after the fence. All 13 changes whose own system call was waiting at the fence got `EROFS`.
The two old records cannot be judged again, but have the same shape.

**The second is a false error of the product.** That worker was waiting in a create on another mount throughout the rejoin. Its next create had the same arguments and the same place in the program, so the mount took it for the old call.
`task-on-another-mount-writes-after-a-rejoin` shows it, and is listed as open.

## Seeds 7301 to 7308

Each ran once, for two minutes or a little less, on the newest code of its moment. **None lost anything or gave a wrong answer.** Only one held outright. The others failed by needless errors, nearly all after a mapper's death, which is an open bug.

| Seed | Build | Form | Calls | Faults | Needless errors after a mapper's death | Other needless errors |
|---|---|---|---|---|---|---|
| 7301 | `8b64b4a6` | The authority is away | 56,446 | 38 | 5 | 0 |
| 7302 | `875d03c4` | Power cuts and old disks, and the authority is away | 46,945 | 40 | 1 | 0 |
| 7303 | `d1f50aaa` | Only permissions, lent directories, inputs and names, harder | 95,005 | 32 | 0 | 0 |
| 7304 | `7950645f` | Five metadata servers, rebuilds and two backups | 55,498 | 31 | 10 | 0 |
| 7305 | `6d179076` | As 7302 | 50,065 | 55 | 4 | 0 |
| 7306 | `9a855c93` | Tasks are killed too | 55,465 | 29 | 1 | 0 |
| 7307 | `e147374e` | The default | 63,324 | 29 | 6 | 2 |
| 7308 | `e4e534e4` | Power cuts beside every other fault | 46,151 | 36 | 5 | 1 |

One error of 7307 is an `EROFS` for a worker that had waited in the same call on another mount, as in 7207. The other is an `EINTR` from a directory's rename that took 5.8 s. That of 7308 is an `EIO` from `msync`. **We traced neither of those two.**

### Beside the recorder

Scripts that compare a cluster with a model found no loss and nothing stale. They are not in this repository.

| Subject | Build | What ran |
|---|---|---|
| Healing and compaction | `3b7a74c` | 24 faults, with empty and old block disks, beside overwrites and open unlinked files. One run, in which only 2 MB were compacted. |
| Snapshots | `4390c190` | 56 snapshots of a changing tree, with `diff`, the off-site copy, kills and compaction |
| ACLs | `3b7a74c`, `875d03c4` | About 1,800 changes, read at a bind mount's top, under elections. The later run also paused the mount. |
| Inputs in the page cache | `ef851a2f`, `7950645f` | Plain reads after each kind of change, on mounts that were paused, cut off or fenced. Some ran on Linux 6.1 too. They missed the stale pages after an administrator's fence that `6d179076` mends. |
| Names and attributes | `ef851a2f`, `6d179076` | 3,119 changes, compared with tmpfs |

`6d179076` kept a restarted mount's inputs from their writers for longer than the promised 15 s. `restarted-reader-holds-no-input` showed that, and holds since `e4e534e4`.

## Seeds 7401 and later

[The promises, checked under faults](runs/promises.md) has what these runs show of each promise. Each seed ran once, for 70 to 200 s, on four to thirteen cores of an overloaded machine. *In memory* means that the servers' disks were on a tmpfs.

The recorder gained fixed sets, a mount with a cache on disk, and loads for snapshots, quotas, totals, reservations, incomplete files and one crowded directory. Its new faults hurt a minority or a majority of each set,
put back a server's notes with its disk, start forgetful servers beside stale ones, and rot data. Fourteen falsified records were given to the new checks, and each was caught. The recorder is not in this repository.

| Seed | Build | Form | Calls | Faults | Lost | Wrong | Other needless errors or waits | Needless errors after a mapper's death | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 7402 | `b2a424cb` | Every older load | 44,464 | 36 | 0 | 0 | 0 | 4 | **Fails** |
| 7403 | `b2a424cb` | Two sets of five and a spare, every older load | 23,260 | 21 | 0 | 0 | 113 | 0 | **Fails** |
| 7404 | `29d93aa5` | The new loads | 6,602 | 17 | 0 | 0 | 0 | 0 | Holds |
| 7406 | `1212523b` | Two sets of five, with faults of sets and disks | 5,667 | 20 | 0 | 0 | 0 | 0 | Holds |
| 7407 | `1212523b` | The disks fill | 7,408 | 28 | 0 | 0 | 0 | 0 | Holds |
| 7408 | `1212523b` | Only mounts are hurt, and tasks are killed | 16,723 | 32 | 0 | 0 | 0 | 0 | Holds |
| 7409 | `95866057` | Two sets of three and a spare, power cuts and rebuilds | 19,788 | 29 | 0 | 0 | 0 | 0 | Holds |
| 7410 | `59f6d934` | One block server's data rots | 12,239 | 42 | 1 | 0 | 1 | 0 | **Fails** |
| 7411 | `3744b583` | The default lease, one fault at a time, and pauses of 30 s | 14,286 | 12 | 0 | 0 | 2 | 0 | **Fails** |
| 7413 | `03243288` | Permissions, lent directories, inputs and the trash, harder (in memory) | 22,056 | 37 | 0 | 0 | 0 | 0 | Holds |
| 7414 | `5cfcc489` | Five mounts have 3 s of patience, and answers are lost | 26,757 | 11 | 5 | 0 | 0 | 0 | **Fails** |
| 7415 | `c05cd119` | Five metadata servers, with forgetful servers and failed drives (in memory) | 17,713 | 31 | 0 | 0 | 0 | 0 | Holds |
| 7416 | `f3c88712` | Two sets of five and a spare, with drains and rebuilds (in memory) | 10,260 | 36 | 0 | 0 | 0 | 0 | Holds |
| 7417 | `b01982f9` | Short patience and lost answers, under the other loads (in memory) | 23,743 | 26 | 0 | 1 | 7 | 0 | **Fails** |
| 7418 | `b01982f9` | Short patience, and tasks are killed (in memory) | 29,477 | 33 | 0 | 1 | 0 | 0 | **Fails** |
| 7419 | `14dee916` | As 7414, after the cure (in memory) | 24,773 | 8 | 0 | 0 | 0 | 0 | Holds |

These ran on the final code:

| Seed | Build | Form | Calls | Faults | Lost | Wrong | Other needless errors or waits | Needless errors after a mapper's death | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 7421 | `281d2dbe` | Every load (in memory) | 30,437 | 29 | 0 | 0 | 6 | 5 | **Fails** |
| 7422 | `281d2dbe` | As 7414 (in memory) | 28,024 | 7 | 0 | 0 | 0 | 0 | Holds |
| 7423 | `281d2dbe` | Two sets of five and a spare, with rebuilds (in memory) | 25,040 | 28 | 0 | 0 | 0 | 0 | Holds |
| 7424 | `281d2dbe` | Two sets of three and a spare, with power cuts (in memory) | 14,524 | 30 | 0 | 0 | 0 | 0 | Holds |
| 7425 | `281d2dbe` | The disks fill | 9,443 | 27 | 0 | 0 | 0 | 0 | Holds |
| 7426 | `281d2dbe` | As 7411 (in memory) | 18,797 | 8 | 0 | 0 | 1 | 0 | **Fails** |
| 7427 | `281d2dbe` | Data rots, and tasks are killed (in memory) | 12,983 | 31 | 1 | 0 | 1 | 0 | **Fails** |
| 7428 | `281d2dbe` | Forgetful servers, power cuts and fences (in memory) | 20,145 | 13 | 0 | 0 | 0 | 0 | Holds |
| 7429 | `281d2dbe` | Data rots (in memory) | 13,976 | 30 | 0 | 0 | 1 | 0 | **Fails** |

The tables give the checker's own counts. The losses of 7410 and 7414 are [one bug](runs/promises.md#the-loss), which is cured. The wrong answers of 7417 and 7418, and the loss of 7427, are [the recorder's faults](runs/promises.md#alarms-that-we-put-down-to-the-checks).

These runs could not be judged:

| Seed | What happened |
|---|---|
| 7401 | The recorder still asked for mounts without root's powers, which are now refused. We stopped it. |
| 7405 | The machine ran out of process numbers. That ended five mounts and the recorder's faults, and left a server cut off. Its 52,906 calls show no loss. |
| 7412 | The machine's disk was so busy that the load began before its directories had been made. The checker took 5,467 `ENOENT`s from that for wrong answers. The recorder now gives up instead. |

## Runs on `f20b9f29`

Sixteen seeds ran two at a time on three cores, without power cuts, rotten data or mixed versions. The verdicts are model-labelled.

| Seeds | Verdict |
|---|---|
| 97001, 97003, 97006 to 97009, 97011, 97013, 97015, 97016 | They hold. |
| 97005, 97012 | **Each lost two files**, as `writes/ending-mount-lets-no-half-file-be-renamed` does. |
| 97002, 97004 | Three calls gave `EIO`: two after a mapper's death or fence, and one from the guard after a pause. |
| 97014 | A punch of a fragmented file gave `EIO` with 3 s of patience, and another change of one took 18 s. This was not traced. |
| 97017 | A walk of a snapshot took 26 s. This was not traced. |

Two leads have since been mended ([the first](bugs/writes/bug-a-copy-after-a-fence-failed-nothing.md), [the second](bugs/writes/bug-a-quick-reopen-got-an-intent-without-a-bound.md)). After an `fsync`, a `sendfile` or `copy_file_range` from another file failed in an outage, and the target still counted as complete (three runs). A writer that reopened a file right after its close seemed to get an intent without a bound, so that overwriting the whole file did not mend it (one run).

## After the speed work

A model that wrote none of the changes tried for stale reads on real processes, from `140d5e34` to `a560467b`, on three cores. It found none. It cut no power, and used no fixed sets.

| Load | Checked | Faults | Verdict |
|---|---|---|---|
| Its own, without FUSE: look-ups, listings of up to 8,000 names, renames across partitions, snapshots and locks, with `--memory` from 4 to 128 MiB, and once beside `b081fdbd` | 894,000 calls | 68 | None wrong. A build with a broken listing and filter gave 2,200 wrong answers. |
| The same, on builds that sleep at the races or have the race detector | 463,000 calls | 39 | None wrong. |
| Caching mounts that are cut off across elections | 71,000 calls of `stat` | | None stale. A build without `endSilence` gave 34. |
| The recorder, seeds 7101 to 7104 | 91,000 calls | 52 | Two lines, below. |

- **Seed 7102.** An unlock gave `EIO` on a mount that had been stopped for 12 s with a dirty map, which is a known issue.
- **Seed 7104.** The recorder said that a change took effect after a fence. The step was an append, on a paused mount with `--on-fence resume`, which began 2.5 s before the fence and ended 15 s after it. It begins with a `stat`, which probably waited out the pause, and its flush began 0.17 s after the rejoin. **The checker was wrong.** A tester went through the record again: the mount had been stopped for 7.5 s when the `stat` began, so the `open` and the write came after it was resumed, at least 5.7 s after the fence. They were new calls. The six changes that were inside the mount at the fence all gave `EIO`.
- **A lead.** With a leader stopped every 2 s, and three caching mounts cut off by turns, a change waited up to 28.5 s, and 34.7 s at `44d7000d`. Probably all holders must confirm a recall within one term.
- **A lead.** One client of the benchmark was fenced, once, with 10,000 threads on three cores.
