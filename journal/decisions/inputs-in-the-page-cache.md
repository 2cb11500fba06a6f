# Inputs in the page cache

**This was built in `b23ed6d5`, and removed in `dd5cf615`, because it weakened a promise.** The design below, and its three cases, are those of the first commit.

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

## The cure to build

Hold the pages under a stored delegation, kept unlent between opens, so that only a recall or a fence ends it. The holder already gives back such a one at a recall. It needs a bound, and a release when idle.
It would cost a commit for each file on each node, and a dead reader would hold up a writer for a lease. A read that a truncation overtakes must also give one state, and no error. Neither has been built.

## What was left

- **A reader's `FLUSH`.** It is the only word of a close that ends `fcntl` locks: `fuse_setlk` drops `FL_CLOSE_POSIX`, and `RELEASE` names no owner and comes only at the last close. An open cannot know that no lock will follow, so `FOPEN_NOFLUSH` would keep locks too long.
- **A first open.** A descriptor that is opened before its file's record is granted stays direct. So a texture that is opened once gains nothing, unless it lies in a shelf.
- **Logs.** A follower of an input makes each append wait for a recall. So a file must have lain unwritten for 10 s, or have been put in place.
