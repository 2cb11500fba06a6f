# What a file asks of its leader

## The problem

On separate machines, "rules and calls" were 33 to 37% of a busy leader's processor time, and reclaiming 7%. `SetIntent` rose from 0.1 to 0.75 commits a file when the leader was late.
An earlier farm had also shown a `mkdir` at 243 ms and an `rmdir` at 378, each waiting for hundreds of mounts.

**Our first guess was wrong.** We expected the rules' own code, with its decodings and allocations. That is about 6% of the leader. The rest of that third is the store's reads, the admission and the gate.

## The keys of one file

These were counted from the code. A *cold* read is of a key that the window seldom has, since it is new or has not been used for seconds.

| Step | Reads | Of those, cold: before; now | Scans: before; now | Keys written |
|---|---|---|---|---|
| Create | 5 | 1; 1 | 0 | 7, of which 3 are counters |
| Publish | 7 | 3; 1 | 0 | 7, and 3 |
| The intent's removal, taken along | 1 | 0 | 0 | 2 |
| Rename | 7 | 1; 1 | 0 | 5, and 1 |
| Unlink | 7 | 2; 2 | 0 | 8, and 4 |
| Freeing, 128 files at a time | 5, and now 6 | 5; 4 | 1; 0 | 8, and 3 |
| Open for reading | 1, and now 2 | 1; 2 | 1; 0 | |

Every read is also a compare. What is left cold is a name that must be free, a piece that must not be published twice, and rows that are about to be deleted.

## What each change gains

The shares are of the leader's processor time, in three runs of each build in turn on a quiet machine of 32 cores:
`CLIENTS=400 WRITERS=4 CORES=0-7 OTHERS=8-31 LIST=10 compare/busy-leader`. Each change has functions of its own in the profile, so its share is its own gain.

| Change | Where it shows | Before, % | After, % |
|---|---|---|---|
| A leader keeps a filter of the files that have locks, readers or runners (`store/sparse.go`) | The checks of a publication | 1.8, 1.4, 1.8 | 0.1, 0.2, 0.1 |
| | Those of freeing | 1.1, 1.5, 1.4 | 0.3, 0.4, 0.2 |
| A small file's only extent is read by its key | Finding extents | 2.5, 2.7, 2.4 | 1.1, 1.0, 0.9 |
| The keys that have lately changed are a filter, and the gate takes its lock twice and not three times | Entering the gate | 2.8, 2.6, 2.4 | 2.2, 1.9, 2.1 |
| Records are encoded in scratch space, and a scan's are allocated together | Allocation | 9.6, 9.2, 9.5 | 8.6, 7.7, 7.8 |
| All of those | Freeing | 6.6, 7.7, 7.8 | 4.9, 5.1, 5.1 |

Together they took a commit from 235, 218 and 218 µs to 214, 211 and 213. The rate went from 26,483, 31,993 and 32,997 commits a second to 29,988, 32,196 and 33,059, with 24, 1 and 1 s stolen before and 3, 2 and 4 after.
**So they save 3% of the processor, and gain no rate that these runs can show.** The leader had a core to spare in both.

Freeing may now have 16 transactions under way, and not 4. At 128 files each, four could not keep up with 10,000 deletes a second once a commit took 50 ms.
It freed 91, 103 and 96% as many files as were made before, and 103, 106 and 110% after. Figures over 100 are the warm-up's backlog.

## A gate without a lock

We first chose to keep the ledger's one mutex and shorten what it guards, since that needed no new protocol. That was not enough. On separate machines it became 67% of the leader's waits for mutexes:
the changes of one commit all leave the gate at once, and each that is parked goes to the back of a run queue.

Now a change pushes itself on a stack and looks at a filter of what is lent, and a grant adds its key to the filter and takes in the stack (`meta/grant/passage.go`).
Shards were rejected, since every change in the busy directory has the same key. So was a table of counts by hash, since its collisions would refuse grants at random.

| The same load, three runs in turn | Before | After |
|---|---|---|
| Waits for the ledger's mutex, in seconds of all goroutines in 8 s | 40, 154, 72 | 0, 0, 0 |
| The gate's share of the processor, % | 2.9, 3.2, 3.3 | 1.3, 1.4, 1.5 |
| A listing's share, without the store's copy of the rows, % | 4.5, 5.4, 4.6 | 4.0, 3.8, 4.6 |
| A commit's reply, ms | 2.3, 2.5, 2.5 | 1.8, 2.1, 1.9 |
| A commit's processor time, µs | 209, 199, 207 | 191, 202, 193 |
| Commits a second | 31,124, 34,495, 32,960 | 34,679, 33,149, 34,551 |
| Stolen, s | 11, 0, 7 | 1, 6, 0 |

The later build also decodes a listing straight into its reply, which is the third row. The two quietest runs have the same rate, so the gain to believe is 3% of the processor and 0.6 ms of a commit. It has not been timed on separate machines.

That build also handed the reclaimer its keys through a channel, to spare the backlog's mutex. The waits there were 3.9, 4.6 and 1.7 s before and 4.2, 1.1 and 8.7 after, so we dropped it.

## `SetIntent`

The manual says that a whole file is taken for incomplete only if its mount dies within 10 ms and one commit of its last close. So within 10 ms some message must leave the mount.
When the leader is late, no other does: the kernel holds the directory's lock for the change that is under way, and the rename or the next create waits there, unseen.
**So no rule can both keep that bound and send nothing.**

| Option | Outcome |
|---|---|
| Let the removal wait for the change that is under way in its partition | Built, in "Let an intent's removal wait for a change that is under way", and removed in "Send an intent's removal after 10 ms again". With four mounts of four threads in one directory and round trips of 20 ms, a file made 0.08 such calls for 0.60, and the leader 12% fewer commits. At 2 ms it was 0.04 for 0.06. Those are single runs. But the bound becomes two commits. |
| Gather the removals of many mounts in one transaction | Not built. The handler is 3.1% of a late leader, and what it does to the file's keys remains. The call itself costs more than the handler. |
| Send a notice, with no receipt and no reply | Not built. A late one could remove the intent of a later open, so intents would need numbers, and the mount a way to learn that its notice was lost. We estimate 3% of a late leader, and nothing of a quick one. |

A removal already waits for no ration. It stays at 0.55 to 0.67 a file when a commit takes 23 ms, and 0.25 at 12 ms. The cure that is left is a leader that is not late.

## What a change waits for

We logged every wait at the gate, in the main job on twelve mounts with 16 output directories in place of 512, so that each changes as often as on a larger farm. This is 30 s, and 3,600 files, after the changes below.

| What waits | How often | For how many mounts |
|---|---|---|
| A create, a publication, a rename, a truncation or an unlink of output | Never | |
| The create and the rename that replace an input | Twice for each of 15 | Nearly all. They have it cached, and nothing may be stale. |
| An `rmdir`, for the directory's own name and record | Each of about 67 | 1.4: its own, and any that has read a file there |
| A `mkdir` or `rmdir`, for its parent's times | 9 of about 135 | 4, until the parent is known to [churn](dead-readers.md#a-parents-times) |

So the waits for hundreds of mounts had been mended already: on the whole farm a `mkdir` took 29 ms, beside 20 for a create. Three smaller ones were left.

- **An overwrite recalled its own keys.** A create that finds its name taken looks it up, and so does the kernel's second try. Two equal answers passed for proof that the name is worth caching.
  So the mount fetched the file, and its truncation and its unlink each waited for a recall. The first look-up no longer counts. Of 2,400 files, 28 truncations and about 25 unlinks had waited, and then none did.
- **An `rmdir` recalled the directory's record, and only then its holding.** They now go in one trip. Its name is still recalled before those, since that lies in another partition.
- **The first file in a new directory** was 37% of the slowest 1% on separate machines. Its holding waited for the last step of the `mkdir`, and then for the commit of its mark. The mark now comes first.
  Together with the mount's asking earlier, that took the wait for the holding from 13 ms to 0.4. The two were not timed apart.

Our first logs were misleading. `compare/cluster.sh` runs in a PID namespace, where a mount lends the kernel no directory, and a file made seven `GetAttr` calls and not one.

## What stands in the way

- **Reads of the state** are 8% of the leader, at about seven for each file. Those that are left find their keys, so no filter helps.
- **A `mkdir` is three commits in turn:** prepare, decide and finish. It took 33 ms where a create took 13, and the first create there waits for the third. To put a task's directory in its parent's partition would end that, but a farm whose tasks share one parent would then have one leader.
- **Polls** are 800 a second for each server, and waits for recalls of delegations about 400. That is under 1% of its eight cores, and no change waits behind them. To hold a poll longer would shorten the outage that a cache or a delegation survives by twice as much, so we left them.
- **Totals are carried up in one transaction for each pair of partitions.** On the whole farm that made about 1,000 a second. With a quota the rounds come eight times as often. That has not been measured.
