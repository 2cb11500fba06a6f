# What a request costs a render node

A file of the main job cost a mount 6.9 ms of CPU on one machine, and 15 ms on the farm. The aim was half. This entry is about the price of each request, and of a mount
that does little. **Together these changes took about a tenth off a mount and its guard, so the aim is missed.** What is left is mostly the number of requests.

## How it was measured

Runs on the shared machine differed by a third, which hid every gain. So two to four builds served mounts of **one** cluster under one load, at 25 to 40 files a second each, as on the farm.
The servers' data was in memory, and all shared four cores. Such neighbours agree within about 3%. Other figures are from a quiet machine of 32 cores, where the CPU for a file follows the time that its host steals.

At first the servers ran from the newest build's file. That kept its text in the caches, and flattered it by up to 5%. The times below were taken again with a separate copy for the servers.

## Where it went

This is `perf` on the whole of a mount, before the changes. A file was 70 requests, 26 looks in `/proc`, 1,900 allocations of 320 KB, 180 reads, 95 writes and 38 sleeps.

| Share | What |
|---|---|
| 12% | Answering, of which 7 is waking the caller on another core |
| 8% | Reading requests. Every second read found nothing. |
| 7% | Going to sleep in `epoll` |
| 3% | The runtime's monitor thread |
| 4% | go-fuse |
| 12% | `/proc`, of which 2 is the survey of mount namespaces |
| 6% | Answers from the cache |
| 10% | Sockets and TLS |
| 38% | Hundreds of functions, none over 1% |

The allocator was 8% of all that, page faults 4%, and growing stacks 2%. The guard took another 0.4 ms a file. An idle mount took 0.8% of a core, in 135 sleeps a second.

**The code is slow because it is cold.** A request is about 40 µs of plain Go, in code that does a few map look-ups and takes a few locks. It runs on a core that has just done something else.
An experiment showed that the misses are of the caches, and not of the TLB. We copied the program's text into huge pages, and a file became 9% *dearer*, since the mounts no longer shared those lines.

## What each change gained

| Change | Before | After |
|---|---|---|
| Seven frequent kinds of request go to the filesystem from their frames, and a look in `/proc` allocates only its text (not timed apart) | 7,400, 7,230 and 7,030 µs; 320 KB | 7,120, 7,070 and 6,670 µs; 210 KB |
| The reader yields to the request before it reads again | 188 reads; 6,670 µs | 163 reads; 6,800 µs, so no CPU that we could see |
| The guard's loop leaves the first thread, and takes ACLs up to 150 ms early, in batches | 404 and 477 µs of the guard's | 53 and 56 µs |
| Periodic loops share their ticks, and one sleeps while it has no file | Idle: 7.7 ms and 135 sleeps a second | 2.9 ms and 67 |
| No call or habit is allocated for a cached answer | 1,665 and 1,710 allocations | 1,511 and 1,554, and no CPU that we could see |
| Publications and intents run on goroutines that keep their stacks | Growing stacks was 1.8% | Not told from the noise |
| Two reply buffers outlast a collection | 6,070 and 5,610 µs; 26 and 28 page faults | 5,870 and 5,490 µs; 23 and 23 |

All but the last, reverted and restored, as µs for a file of the mount and its guard:

| Files a second on a mount | 45, behind its schedule | 50 | 40 | 10 |
|---|---|---|---|---|
| Reverted | 8,055 | 7,434 | 8,876 | 13,637 |
| Restored | 6,997 | 6,766 | 7,975 | 12,617 |

One more such run gave no result within 70 s, on a machine that was loaded twice over. Its logs were empty, and it did not recur.

On the quiet machine the same two ran in turn, with 32 mounts flat out:

| | Files/s | Mount's µs a file | Stolen µs a file |
|---|---|---|---|
| Reverted | 1,082; 1,470; 1,740 | 9,478; 7,466; 6,717 | 7,232; 3,912; 1,424 |
| Restored | 1,633; 1,516; 2,027 | 6,937; 7,187; 5,985 | 2,390; 4,400; 502 |

The restored build had less stolen in two pairs of three. At equal theft the gain is about 6%, without the guard's.

**A new directory's holding is asked for during the look-up of its name.** On separate machines the first file in a new directory was 2% of files and 37% of the slowest 1%, and waited 11 ms for that commit after the look-up.
We did not time it again there. Asking at the `mkdir` would cost every directory a commit, even one that serves as a lock. Our first version lost the holding to the mount's own next change, which an existing test showed. A change now waits for it.

## Timer slack for the monitor thread lost, narrowly

Each reading of a caller's memory must be an ordinary system call, since it can block. That wakes the monitor, whose naps are a third of a mount's sleeps.
With 2 ms of slack on that thread alone, the quiet machine's mounts slept 17 to 23 times a file in place of 31 to 34, and took 5,620 to 6,060 µs in place of 6,140 to 6,540 at like theft.
"Give a mount's monitor thread timer slack" has 1 ms, and none while one of the mount's own threads waits for it. That saved 1 to 4% in four runs on the shared machine.

"Leave a mount's monitor thread without slack" removes it. The threads that the monitor starts inherit the slack, each call that blocks stalls the only processor for longer, and the thread can be found only by its age.
We did not measure what that costs frames and recalls. It is the first thing to try again.

## What gained nothing

| Tried | Result |
|---|---|
| Huge pages for the program's text | 7,250 and 7,750 µs, against 6,660 and 7,060 |
| Huge pages for the heap | 6,900 and 6,940, against the same |
| Holding a mount to one processor | No difference at equal theft, in three runs |
| Block servers that punch no holes | No difference, in three runs |
| Block servers that write no zeros ahead | A quarter fewer bytes, but a write took 4.1 to 4.8 ms, against 3.0 to 3.5 at equal theft |

## The data path

Nothing in the block server was changed, since it bounds neither load.

- **The main job.** With the block servers' data in memory, and nothing stolen, the rate went from 2,330 to 2,472 files a second. So no change to their disks can gain more than 6% there.
- **One directory,** on separate machines at 8,700 files of 4 KiB a second: a block server used 0.8 of its 4 cores, and its kernel and tunnel 1.1. A write took 9 ms, and each of the file's two commits 55.
  At 20,000 a second that comes to 4.4 cores, less what larger batches save. So three such servers would be the next limit, for the most part through their tunnels. We did not get a leader fast enough to show it.
- A write costs a server 220 µs when four share a sync: 28% the sync, 9% the write into the page cache, 27% sockets and calls, and 20% the scheduler and the monitor.
- A close is one round of writes, to both copies at once, and then one commit. [Overlapping them](data-with-publication.md) was weighed before.
- A mount waits for an arena once a minute, since it takes the next only when one has grown old. That was 31 ms on the farm. At 50 files a second it holds up about one file in a thousand, so we left it.
- A chunk of an input is fetched and checksummed once, but copied into the cache, into the reply and into the kernel. All copying is 2% of a mount.

## What stands in the way

- **The floor of a request** is its read, its answer, its sleep and the scheduler between them: 1.7 ms for a file's 57 on the quiet machine, or 30 µs each. Sockets and TLS add 0.5 ms. So half of 6.9 ms leaves 1.3 for everything else, which takes 3.8.
- **`/proc` is still 0.87 ms.** Removing its allocations took off only a twentieth. A look costs 28 µs, nearly all in the kernel, so only fewer looks would help.
- **The survey of mount namespaces** takes 1% of a core by design, which is 3% of a farm's mount. Running it less often would widen the time in which a `mkdir` of a moved directory's old name gets `EINTR`, so we left it.
- **The rate beside MooseFS is bound by commits.** At 2,005 files a second a writer's file took 50 ms, with a third of the machine idle. Its 3.5 commits took 32 of those as the servers timed them, the block write 3, and all else 15.
  We first blamed the disk that all six servers share. But with the block servers off it a commit still took 7.0 ms, against 7.2.
