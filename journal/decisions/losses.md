# Closing the known losses

Speed work waits until every known loss and wrong answer is closed. This is the list at `abd52b1`, by lane.
Hangs, slowness and missing features are not on it.

| Lane | Losses and wrong answers |
|---|---|
| Mount: delegations | Every listed case of stale pages and sizes (`store-*`, `stored-zeros-*`, `sendfile-*`, `killed-tasks-*`, `map-has-*`, `pages-show-*`, `one-read-*`, `direct-read-*`, `msync-*`, `failed-msync-*`, `synced-copy-*`, `whole-append-*`, `killed-writev-*`, `cut-off-*`, `lost-lock-bars-sendfile-*`); SQLite in WAL mode and LMDB; zeros for a follower before Linux 6.6; `syncfs` without a loop device |
| Mount: callers | The 22 cases of unseen callers; `RWF_APPEND` through io_uring; locks on directories and write leases; `getcwd`; unseen submounts; `rmdir` beside swaps; a new owner's `chmod` |
| Mount: ordinary programs | A handled signal; a rename before the close; setuid after a write; go-fuse's reserved name; `atime` options; an aborted connection; `SIGHUP`; a long read's false `EIO`; maps beyond `--memory` |
| Store | No format number; a start that founds; old disks of all witnesses; fast clocks; rows without checksums; a damaged revocation note; `release` and `rejoin` ordered by age; a backup of block servers in turn |
| Blocks | A full disk that takes writes; `df`; a signed device taken for blank; the label's page; three kinds of damage that defeat the checker, and two that it does not report; the first wave of fences raises no alert |
| Namespace | ACLs dropped in silence |

## How it ended

`cases/expected-failures` went from 69 cases to 4, none of them a loss or a wrong answer. The 22 cases of unseen callers are refused, not fixed.
Those in `cases/impossible` rest on arguments that were checked independently. The ones that lose bytes are still known issues.

Speed work began once the list was closed, though the follower's zeros before Linux 6.6 had then been tried only with that mode forced on a newer kernel.
It merged after three later finds had been fixed or refused. A fourth, [on Linux 6.1](older-kernels.md), showed just after, and was fixed.

Tests that failed by chance, and why:

| Test | Cause |
|---|---|
| A change waits for a lingering key, 5 of 20,000 | The test's mount polled once, perhaps before the recall. The code served only old mounts, and is deleted. |
| `TestClientsNeedNoMounts`, once | A data race: `client.Start` set its first life without the lock, while a detour read it. |
| Simulation, seed 316 | A client trusted a recalled shared delegation after its revocation. |
| `TestAStatBesideATruncationShowsNoReplacedSize`, once | By reading: a truncation's late reply lowered the size that a `stat` had raised. A harsher form failed 2 of 48 before the fix and 0 of 172 after. The first fix started a thread for each waiting `stat`, which another test caught. |
| `TestALostLockBarsItsHolderOnAMountThatCannotTraceIt`, once | By reading: after a rejoin such a mount may refuse one change of each thread, as the manual says, and the test moved between threads. It now keeps to one. |
| `lost-lock-bars-writes-after-restart`, once | The script read a status file before it was written. |

## The last records

An independent recorder of calls under faults held in five seeds of five at `73caadb`. At `6d67d25` none lost data or gave a new wrong answer, but:

- Three seeds of five failed because `status` took 8.4 to 9.6 s. They shared four cores, and all did so within the same 40 s.
- Of four more, on four cores each, none had that. One (8403) had a single `EROFS` from an `open`, about 4 s after its mount had rejoined, while other changes there succeeded.
  The rejoin may have taken that thread's call for one from before the fence. This is not traced.
- A fifth, with a trash (8405), had a single `ESTALE` from writing a contended name. That is not traced either.

At least five entries of `cases/impossible` are trades and not strict impossibilities: two moves between parents, write leases, a new owner's `chmod`,
`sendfile` after a lost lock, and long untraced writes through `O_RDWR`. The refusal for `syncfs` was argued, and not built. What NFS does is from memory.

## What was known only from reading, or seen once

Each loss or wrong answer needs one of these ends: a cure, a true error, a refusal of the set-up, a proof that the kernel never asks, or a real attempt that cannot reproduce it.
This table has every item of "Wrong answers" in `docs/races.md`, and of "Seen once, or known from reading the code" in `docs/known-issues.md`, as they stood at `b2a424cb`. The judgements are model-labelled.

| Item | End | Record, and test |
|---|---|---|
| Part of an unseen write whose request cannot be found | **True error.** It was reproduced, 24 times of 24. The write is dropped, or the file is incomplete. | [killed-writes.md](killed-writes.md#a-write-whose-request-cannot-be-found); `unfound-write-cut-by-an-exit-is-absent` |
| Zeros at the end of a growing file, for a splice | **Not reproduced,** in 45 appends beside 400 starved followers, nor in 319,710 calls by a process that was sent its descriptor. Linux 6.5 itself was not tried. | [The first attempt](../bugs/reads/open-zeros-for-a-starved-reader.md), [the second](one-state-for-every-read.md#zeros); `starved-follower-gets-no-zeros`, `sendfile-of-a-sent-log-has-no-zeros` |
| `trash purge NAME/` purges files of that name | **Cure.** It was reproduced. A path that ends in `/`, `.` or `..` now names only directories. | `purge-of-a-directory-spares-files-of-its-name` |
| `scrub --once` says "No problems" beside a rotten only copy | **Cure.** No copy is called the last while a server is away, and the verdict was simply dropped. The file is now listed as unreadable, and a pass that left copies unchecked says so. `status` still shows the copy's server as catching up, which means that it has a copy to prove. | `TestAScrubNamesFilesWhoseOnlyCopyWithinReachIsRotten` |
| An older release's killed mount left a file that is not marked incomplete | **None of those.** That release stored no mark, or removed it at the first sync. The file's record is just that of a closed file, so no later release can tell. Every mark that was stored is obeyed. | `fs/namespace/intent_test.go`, for the stored marks |
| Cases that stall or get `EIO` on an emulated Linux 6.1 | **True error.** A killed write that waits too long is dropped whole, and its file's writers are told. | [calls-in-parts.md](calls-in-parts.md#three-cases-on-an-emulated-linux-61); `killed-write-that-waits-is-absent-and-told-of` |
| `EINTR` from the rename of a directory | A false error, and no wrong answer. It was reproduced and cured. | [leased-names.md](leased-names.md#rules-that-were-not-obvious); `overtaken-move-is-not-interrupted` |
| A mount refuses a renumbered cluster | A false error, and no wrong answer. It has not been tried. | [Its page](../bugs/backup/open-edges-of-salvages-and-upgrades.md) |
| `ESTALE` from an `open` with `O_CREAT` | A false error, and no wrong answer. | `docs/races.md`, under "Names" |
| A slow refill, 800 slow mounts, and a save of 38 s | Stalls. None lost a byte or gave a wrong one, as far as their records say. | [The refill](../fault-tests.md#a-slow-refill), [the mounts](after-a-power-cut.md) |
