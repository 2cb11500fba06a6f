# What waits for a dead reader

## The problem

The main job kills or pauses a mount every minute, and a small rehearsal showed a longest stall of 4 s at each fault. That is the dead mount's [window](caching.md).
We feared that 4 s in every 60 would be 7% of all files, and so decide the slowest 1%.

## What waits

We logged each wait at the gate with the keys that the dead mount held, and each system call over 0.7 s. These are two runs of the main job on six mounts at 120 files a second, each of 60 s with three faults.
The second has 16 output directories in place of 512, so that each changes as often as on a larger farm.

| The survivors' calls that waited | For | 512 directories | 16 |
|---|---|---|---|
| `mkdir` or `rmdir` of a task's directory | The times and link count of its parent | 13 | 7 |
| The create of an input's replacement | The times of its directory | 3 | 3 |
| Calls on that input's neighbours, on the replacing mount | The kernel's lock of the directory, or a lease that could not be ended without it | 16 | 18 |
| Other calls beneath a parent, on the mount whose `mkdir` or `rmdir` waited | The kernel's lock, we take it | 1 | 3 |

No create, close or rename of output waited, and no change waited behind another at a server. The fear was wrong: a fault holds up a few tasks, and the one mount that replaces an input, all of whose eight threads soon come to that directory.
The changes that wait are about as many as one mount has recalled from it in a window, so they do not grow with the farm. On 800 mounts a paused one barely showed.

That farm showed two costs of the same recalls with no dead mount:

- A `mkdir` took 52 ms and an `rmdir` 102 at 6,000 files a second, against 22 for a create. Flat out they took 243 and 378. We did not separate the recalls' share from that of a second partition's commit.
- Two servers that had just become leaders answered 220,000 and 144,000 polls in 20 s, where most answered under 6,000. We suspected a loop, and found none by reading.
  A new leader recalled each marked key from all 800 watches. 275 such keys would explain it, which is about the names and records of one partition's tasks' directories.

## A parent's times

| Option | Outcome |
|---|---|
| Recall only the permissions, and leave the times | The kernel has one timeout for both, so a `stat` would be stale. |
| Refuse the times for 1.5 to 3 s after a `mkdir` | Most parents change less often than that, and each of their changes would still recall. A trial ran on a machine too busy to tell. |
| Refuse them after 8 changes of any kind in that time | It reaches only the busiest few. Written, and dropped for the next. |
| Count replaced inputs too | Their directories are on every path, and [lending them early](lent-directories.md#a-directory-of-inputs-that-has-just-changed) took a job start from 485 requests to 414. |
| **Refuse them once three changes of subdirectories have recalled them from several mounts** | Chosen. The refusal tells the mount not to ask for a minute, or its probes would go on. |

With 100 caches that ask in every pause, 20 `mkdir`s make 300 recalls in place of 2,000, all in the first three. A churning directory costs two requests at each step through it.
On six overloaded mounts, in one run of each, a file took 83.5 requests before and 84.2 after, and 0.12 recalls of times before and 0.09 after. That says little, since both fell far behind their schedule.

## After an election

A mark now names up to four watches, as a holding's already named one. Each of the first five holders of a key costs a commit in the background, where only the first did.
A shelf's keys are marked for anybody at once, since a path waits for that call. With up to four holders, a dead mount that never had the key no longer delays its change.

The mark is widened in the transaction that reads it. A blind write with the greatest value winning would be cheaper, but a late write from a watch that has ended could then replace the name of a live holder.

## The replacing mount

A create in a directory of inputs recalls the word that it has no other names, so the leases of missing names there are owed. To end one takes the directory's lock, which the create holds. Every path through the directory waited, even to a name that the kernel had.
It waited for the whole create and not only for the lease's 2 s, because the create's own look-up had been leased, and its thread was never seen to have taken the reply.

A create now counts as having taken it. And a path passes if each such name is found missing after the path began, which `model/leases.pml` checks.
In `waiting-create-holds-up-no-input`, ten stats that begin 0.3 s into a create's wait had ended after 4.1 s. They now end after 0.55 s.

## How it was tested

The cache's tests count the recalls, and cut off each holder in turn before an election. 56 simulated schedules held. A torture of kills, pauses and cuts judged 30,258 calls, and every promise held.
One with all kinds of fault, on three busy cores, judged nothing: its block servers had not caught up after two minutes. No change was waiting for a recall, and we did not find the cause.

## Not built

A second reader, a model, agrees that a change cannot go ahead sooner: a paused mount's kernel answers from its loans, and no server can reach it. The case allows 1.5 s, which is less than a loan. That is a price of loans, and a shorter window or `--no-cache` would end it with no guess.

| Option | Why not |
|---|---|
| Wait outside the kernel's lock, by sending the create back with `ESTALE` | It [spends the kernel's only retry](leased-names.md). So other changes in that directory, and look-ups of missing names, still wait on that one mount, and `dead-reader-stalls-nobody` still fails. |
| End a killed mount's watches at once | Its kernel may answer from loans for 2.5 s more, so the wait would fall only from 4 s to that. It does nothing for a pause. |
| A shorter window | Loans must end within it, so mounts would renew them more often, and a pause of that length would empty a cache. |
