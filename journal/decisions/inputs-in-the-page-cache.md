# Inputs in the page cache

**This was built twice.** The first design (`b23ed6d5`) was removed in `dd5cf615`, because it weakened a promise. [The second](#the-second-design) is in use.

Every `read` is a request, so reading a texture again takes 3 to 60 times as long as on MooseFS. The floor is the kernel's own copy, with no request at all.

## What holds the pages

| Option | Outcome |
|---|---|
| A stored shared delegation, kept across opens | Not built. It is a commit for each file on each node, so 48,000 at a job's start. A dead reader would hold up a writer for a lease. |
| **The cache's grant of the file's record, while the file is open** | No call. Every change, and every exclusive delegation, changes that record. A stopped reader held its writer up for 4.0 s. |
| Anything at all while the file is closed | Not needed. The next open compares the file's state, and only then says `FOPEN_KEEP_CACHE`. |

To package `vfs` the grant is one more shared delegation, so recalls, drops and lapses have no new rules. The one exception: this mount's own `chmod` recalls the grant, and would wait for itself. It takes a stored delegation instead.

## Reads that make no request

- **A stopped mount** must not leave its kernel serving old bytes. With [automatic invalidation](one-state-for-every-read.md), each read checks the attributes' timeout, which ends before the grant does. A map checks nothing, as under any delegation, but the wait for it is now 4 s and not a lease.
- **A read under way** cannot be waited for, since nobody heard it begin. Once the pages are dropped it must come for a load. Before the first load of new bytes, the mount looks at every thread of the machine, and fills the buffers of those that it finds.
  That takes about 0.1 s, and only when an input is changed in place while it is open.

`cached-input-is-never-stale` crosses five changes with closed, open and mapped files, from both nodes.

## What it gained

One run each on a very busy machine, reading a file of 32 MiB again from Python, with every byte checked. It has not been timed against MooseFS, nor in the main job.

| Seconds | Before | After | A local file |
|---|---|---|---|
| By 4 KiB | 2.20 | 0.017 | 0.019 |
| 5,000 tiles of 16 KiB | 1.44 | 0.028 | 0.032 |
| By 1 MiB | 0.082 | 0.036 | 0.044 |

On an emulated Linux 6.1, `overtaken-read-of-an-input-sees-one-state` ran out of time once and held once. We kept no log of the first run.

## Why it was removed

- **It widened a wrong answer.** A map checks nothing, and on new kernels nor does a splice. So a stopped mount's kernel serves old pages once its delegation is gone. That takes a fence, but for an input it took a pause of 4 s, and the mount was never fenced.
  In `stopped-mount-sends-no-old-input` the overwrite waited 4.0 s, and now waits 10.0 s. The case still fails after that fence, as it did before, and the README lists it.
- **It gave a false error with no fault.** A `pread` got `EIO` when another node shortened the file during it, in 2 of 25 truncations. `shortened-input-fails-no-reader` now holds, with 0 of 25.

## The second design

The pages are under a stored shared delegation, which lingers for a minute after the last close. So only a recall or a fence ends it, as for any map.

| Question | Choice | What stood against the other |
|---|---|---|
| With [the guard](guard.md), may pages rest on a grant again? | No | It would cost no commit. But a frozen cgroup stops the guard too, and 4 s of that would then be enough for a stale map. Every recall of a shelf, and every election, would also drop the pages of open files. |
| Which files pay two commits? | Those of 4 MiB or more at once, and others after 16 direct reads | A job's start would otherwise make 48,000 commits for files that each node reads once. |
| When is it taken? | In the `open`, which waits 250 ms at most | Taken at the first load, a refusal would fail a read. The `open` can still choose direct I/O. |
| When are unheard reads found? | During the recall, after a first drop of the pages | The first design looked after the change, when a truncation left nothing to do but fail the read. Now such a read loads the rest under the old delegation, and the writer waits for it. |
| On which kernels do reads go unheard? | Those that splice cached pages unasked anyway, which a probe finds out | Elsewhere the steps of a `sendfile` would no longer be heard, and it could mix two writes. The first design missed that. |

Before Linux 6.6 every reader already took a delegation, and gave it back at its close. There the gain is those two commits and the loads, and a read still begins with a request.

On Linux 6.18 and later the mount has the kernel forget files that nobody has used for a second, and their pages go with them. An input is spared while its delegation lingers and its record is cached, so its deletion is not delayed.

**An administrator's fence ended a delegation at once,** before a paused or cut-off holder had dropped its pages. That was known of maps, but with inputs far more pages are there for a new map or a `sendfile` to find.
Such a fence now marks the epoch's standing, and its shared delegations stand until the mark is removed, a lease later. That needs no clock but the leader's own.
At first we only revoked each a lease after its recall, so a mount that had been restarted held up writers for minutes (`restarted-reader-holds-no-input`). The case is `fenced-reader-shows-no-old-input`.

Exclusive delegations at first still ended at once (`fenced-writer-maps-no-old-bytes`). **Such a fence now makes them shared ones.** The epoch can publish nothing, so readers need not wait, and only a change could make its pages old.
To leave it exclusive for the lease would have held up readers too, and was not enough: a lock or a new map clears a fenced writer, and so does a recall that was overdue before the fence. All of those go through `clearWriter`, which now leaves a reader's row.
The row has a grant of its own, so a recall's time starts again. The cost falls on a mount that is killed and started again at once: a rerun that overwrites a file which the old mount had open with `O_RDWR` waits for the rest of a lease, as it would if the node had stayed dead.

A change of leader at first left those delegations to be revoked after their recalls, which for an exclusive one took two leases. The simulation's mix `fences` found a wait of three in seed 130, against a promise of one and a half.
So the quarters of that lease are stored, as those of a silence are, and the next leader counts on. That replaced the sweep's own clock. A mount that has heard of its fence could give its delegations up sooner, but that was not built.

`changed-inputs-give-one-state` found a false `EIO` in one local truncation of three. A recall that found no pages gave the delegation back at once, past a read that had been let in and had yet to load any. It now waits for that.

A read that stalls for 2 s without loading a page is still overtaken. If the file is then truncated, that read is short and other loads can give `EIO` until it returns, as [on older kernels](../../docs/races.md#reads).

### What it gains by itself

One run of each on four busy cores of Linux 7.3, by `NO_DISK=1 TEXTURES=4 MEGABYTES=32 SMALL=300 compare/inputs`, with every byte checked. It has not been timed on a quiet machine, nor against MooseFS.

| Seconds | First time, before | First time, after | Three more times, before | Three more times, after |
|---|---|---|---|---|
| 128 MiB by 1 MiB | 0.41 | 0.67 | 0.43 to 0.49 | 0.10 |
| 8 MiB by 4 KiB | 0.20 | 0.14 | 0.07 to 0.20 | 0.010 to 0.016 |
| 1,200 tiles of 16 KiB | 0.32 | 0.59 | 0.05 to 0.09 | 0.017 to 0.023 |
| Four headers | 0.012 | 0.029 | 0.001 to 0.007 | 0.001 to 0.004 |
| 300 small files, which stay direct | 0.21 | 0.21 | 0.07 to 0.10 | 0.08 to 0.10 |

**The first reading was slower in three of four ways.** If a quiet machine confirms that, `largeInputBytes` should go, and large files should also wait for their 16 reads.
A warm job start makes about 25 reads in place of 120.

## What was left

- **A reader's `FLUSH`.** It is the only word of a close that ends `fcntl` locks: `fuse_setlk` drops `FL_CLOSE_POSIX`, and `RELEASE` names no owner and comes only at the last close. An open cannot know that no lock will follow, so `FOPEN_NOFLUSH` would keep locks too long.
- **Unheard reads on Linux 6.1 and 6.12.** On 6.1 a recall would also have to find the threads that sleep in a `sendfile` of the file, and note them in `longReads.steps`. On 6.12 a cached descriptor's splice never asks.
- **Cold starts.** Each new directory still costs one trip in turn, and each small file two: its extents, and its bytes. Nothing is fetched ahead along a path. A directory that its own mount has just made is not lent for about 10 s.
- **One poll for each server.** A mount polls each partition in which it holds a delegation, so inputs can cost it 48 calls a second. The cache's polls already share calls.
- **One look for many recalls.** After a long outage each open input has every thread of the machine looked at.
- **Logs.** A follower of an input makes each append wait for a recall. So a file must have lain unwritten for 10 s, or have been put in place.

## On a quiet machine

`NO_DISK=1 TEXTURES=8 SMALL=1000 compare/inputs` ran on 32 cores with Linux 6.18, in turn at `8b64b4a6` and `68052639`, with no time stolen. Other changes lie between the two.

| Seconds | First time: before | After | Fourth time: before | After |
|---|---|---|---|---|
| 512 MiB by 1 MiB | 2.25 / 0.97 / 1.01 | 1.08 / 1.16 / 1.10 | 1.03 / 0.79 / 0.95 | 0.35 / 0.33 / 0.37 |
| 32 MiB by 4 KiB | 1.37 / 1.17 / 1.37 | 0.23 / 0.26 / 0.26 | 1.08 / 1.10 / 1.04 | 0.04 / 0.04 / 0.04 |
| 2,400 tiles of 16 KiB | 1.14 / 1.14 / 1.14 | 1.26 / 1.51 / 1.48 | 1.17 / 0.87 / 1.02 | 0.04 / 0.04 / 0.04 |
| 1,000 small files | 1.64 / 1.67 / 1.54 | 1.23 / 1.95 / 1.46 | 1.32 / 1.05 / 1.02 | 1.04 / 0.94 / 1.15 |

A first stream is a tenth slower and first tiles three tenths, and everything that is read again or in small steps is 3 to 27 times as fast. So large files keep their delegation from the first open. Small files gain nothing.
