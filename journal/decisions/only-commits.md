# A file should cost only its commits

## The problem

On [twenty machines](../runs/small-farm.md) a render file made 3.0 `GetAttr` and 1.0 `Lookup` calls beside its commits, each a round trip of 2.3 ms that the task waited for.
We labelled each request with its caller's system call, and with whether it had asked a server. With 32 mounts, 1.4 of 2.4 `GetAttr` calls were checks of the *parents* of output directories.

We had guessed that the cure was to grant a directory's permissions apart from its times. They already were apart. The mount asked anyway, for two reasons of its own:
every 2 s to learn whether the directory now lay still, and whenever a subdirectory might have left, so that a submount could follow it.

## What each step gains

These are counts for one file, as a member of a group in trees of mode 2770. The render load ran on six mounts at 300 files a second, for 8 s after 12 s, so about 0.4 look-ups are still cold ones. The tree has 865 names.

| Step | By itself |
|---|---|
| A check of a busy directory asks no server. Its times are asked for in the background, and a subdirectory is followed by its own entry. | Render: `GetAttr` 2.00 to 0.88. Requests rose from 67 to 69, since a directory is lent later. `rm -r`: `GetAttr` 0.62 to 0.29. |
| A rename's source is left to the rename | Render: `Lookup` 0.96 to 0.59 |
| So is the name of an `O_CREAT` without `O_EXCL` | A create, write, close and rename: 4 calls to 3. The render load uses `O_EXCL`, and gains nothing. |
| A look-up's attributes serve the rest of its system call | Render: `GetAttr` 0.86 to 0.72. `du`: 0.21 to 0.06. |
| A publication takes along the times that `tar` and `cp` set before the close | Untar: 2.89 changes to 2.00. `cp -a`: 4.00 to 3.11. |

**On one machine the first two steps gain no speed, and cost CPU.** These are three runs of each in turn, flat out, with 32 mounts on 32 cores, of 8 s after 10 s.

| | Files a second | Calls a file | Requests a file | The host's CPU for a run, s | Stolen, s |
|---|---|---|---|---|---|
| Before (`8b64b4a6`) | 1,438, 1,875, 2,059 | 7.5, 7.5, 7.6 | 71, 73, 73 | 433, 484, 496 | 22.9, 2.5, 0.2 |
| After (`dab644cb`) | 1,803, 1,945, 2,051 | 5.8, 5.7, 5.6 | 75, 74, 74 | 508, 525, 537 | 1.1, 1.0, 0.3 |

The two quietest runs have the same rate, and the later build used 8% more CPU. It makes three more looks in `/proc` for each file, which does not explain all of that, and we did not profile it.
We kept the steps because a call costs little on loopback and 2.3 ms on a network, where two fewer should save about 4 ms a file. That has not been measured. The last three steps were not timed.

What a render file still waits for is its commits, the task's own `stat` of a directory that others are changing (0.65), and cold names.

## Wrong guesses

- That `parkMoved` could go by the last survey of mounts alone. That can be seconds old, and `unseen-mounts-outlast-a-reused-name` got `EINTR`. It had passed only because its survey happened to be the first.
- That the parent could be asked while a subdirectory's entry was not granted. A parent whose subdirectories are short-lived then made three calls for each. Now a recalled entry costs one look-up.
- That a rename's source needs a holding, as [we wrote before](fewer-calls.md). It needs only that the kernel judge nothing by it, and that the server compare it. `name_deferred.go` has the conditions.

Holdings now have a model, `model/holding.pml`, in which each of six safeguards is needed. Four are also patched out of the code by `lab/sim/sabotage`. Neither found a bug.

## What it costs

- A directory that has been busy for long is lent up to 16 s after it comes to rest.
- A process that overwrites a file in a directory where it has made one pays a refused create and the kernel's second try, once.
- A source that another node has replaced costs the kernel's second try.
- A sandbox that is entered after a process's first create can fail its `O_CREAT` open of an existing file. `docs/races.md` has the conditions.

## Not built

| Option | Why not |
|---|---|
| Lend a busy directory for checks only | A check and a `stat` use the same timeout. Every reply makes all the attributes valid, and a notice after it would leave a moment in which `stat` is old. So each check costs two requests, about 22 a file. |
| Mount a subdirectory of a hidden top, so that the kernel keeps the top's ACL | It would save 14 requests a file on Linux 6.12 and later. But the mount table would show a bind mount, and the top's node id would change everywhere. |
| Longer loans | A loan must end 0.5 s before its window, of which 2 to 3 s are left. Only a longer window helps, and a dead mount would stall writers for that long. |
| Wait longer for a change to take an intent's removal along | It would save up to 0.3 commits a file, for which nobody waits. But a node's death would mark more whole files as incomplete, in proportion. |

So the aim of 27 requests is missed: a render file takes 65 to 75.

An idle mount that had used 48 partitions on three servers made about 9 calls a second on a busy machine: 5.8 polls, 2 renewals and one witness call. The aim of 5 is missed, and nothing was changed for it.
Shared polls probably split when one misses the 2 ms in which they gather. We did not find what raises a roll each second, which causes the second renewal.

## Next

- Profile the added CPU, and try a shorter `maxTryPause`, since a directory whose inputs are replaced is now lent later.
- `rsync -a` makes 9.4 calls for each name. Its `fchmod` through a read-only descriptor takes and returns a delegation, and the return keeps the holding from answering the rename's look-up.
- Nothing of a holding is lent to the kernel. That is 7.6 of an untar's 17 requests for each name.
- `rm -r` has each directory's entry and record granted just before it removes them.
