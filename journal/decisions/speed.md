# Following the bottleneck on one machine

The target was 4 times MooseFS on the main job. **We reached about twice.** Unless a line says otherwise, the load is `bench render`
flat out on one otherwise idle 32-core virtual machine, with 32 mounts of 4 writers, 3 metadata and 3 block servers, two copies, TLS and every sync.
The host was shared, and the same commit varied by a third from one hour to the next, so compare only within a table.

## 1. Round trips

The baseline made about a hundred calls a file. The [cache](caching.md) left about eight.

## 2. Waking threads

Profiles then showed the kernel waking and switching threads, and little of our code. go-fuse parks threads in blocking reads, so a request
that needs the network passed through several. We put `/dev/fuse` in the runtime's poller, made socket calls without waking the runtime's
monitor, and gave a mount one processor until it needs more. The loser is `c95757f`, and the change is `72a3d62` with `d2c6572`.

| At `8bc7bf6`, in turn | Files/s | Slowest 1%, ms |
|---|---|---|
| With those two commits reverted | 2,483 / 2,601 / 2,582 | 105 / 97 / 97 |
| As it is | 3,173 / 3,379 / 3,314 | 78 / 80 / 74 |

## 3. Still waking threads

At 3,800 files a second (servers on tmpfs, caches warm), the machine spent 2.2 ms a file in the mounts, 1.5 in the metadata servers, 0.8 in the
load and 0.7 in the block servers. It switched context about 100 times a file. The top of the whole machine's profile, in a run on disk:

| Share | Where |
|---|---|
| 38% | idle |
| 11% | `_raw_spin_unlock_irqrestore`, where the cost of waking another CPU lands |
| 6% | `finish_task_switch` |
| 2% | Pebble's skiplist |
| under 1% each | everything else |

A warm file is 29 FUSE requests: 16 look-ups, 3 releases, 2 opens, 2 access checks, and 6 that write, rename, delete or forget. The machine was a third
idle with 30 to 100 threads ready to run, and a commit took 4 ms even where a sync took 0.07. So the limit is the number of times that one thread must
wake another, on a virtual machine where that is slow. What we tried against it:

| Tried | Result, one run each | Kept |
|---|---|---|
| Servers on tmpfs, to see what syncs cost | 2,652 against 2,103 | Not an option; syncs are a fifth of the gap at most |
| One partition in place of four | 1,971 against 2,103 | No |
| Short scheduler slices for servers and mounts | 3,251 to 3,865, between controls of 2,990 and 4,098 | No |
| Four processors for a server, more only when busy | 3,827, between the same controls; slowest 1% 47 ms against 83 and 58 | Yes |
| Fewer allocations, contexts and timers in the mount | 990 to 700 allocations a file; no change in rate that we could see | Yes |

The controls drifted more than the options differed, so only the gain in the slowest 1% is believed.

What would help is fewer requests, and we found no safe way to have them: lending the names of files to the kernel gives up either strictness or fast
replacement ([caching.md](caching.md)), and `access` comes to us because the servers check permissions ([permissions.md](permissions.md)). FUSE over
io_uring, which answers a request on the CPU that made it, is what we would try next.

## 4. Commits, look-ups and cold caches

We had blamed the scheduler, but servers that never waited for a CPU were [no faster](look-ups.md#asking-the-scheduler-lost). The servers' own timers showed where a file's wait went. On a busy machine a change
took 7.5 ms where its sync took 1.6, and a block write 2.9 ms where its sync took 1.1. Four pieces of work followed.

| | What it gained | What lost |
|---|---|---|
| [Commits](commits.md) | A fifth of their time | Proposing during a sync; a lazy third replica |
| [The data path](data-path.md) | A third of the block servers' context switches | No code: the layout on disk stayed as it was |
| [Look-ups](look-ups.md) | A fifth of the wait on separate machines, and nothing on one | Polling; lending the names of files |
| [Cold caches](shelves.md) | Three fifths of a cold job start's calls | |

Together, in turn on one machine: 3,002 / 3,247 / 3,639 files a second before (`3bc6a68`), and 3,159 / 3,863 / 4,173 after (`4c3b771`). The ranges overlap. On separate machines the wait fell by
[a quarter](../runs/farm.md#the-main-job).

**Why that is still half the aim.** 11,000 files a second on 32 cores allows 2.9 ms of CPU a file, with no core ever idle. At `2027e51`, on an 8-core machine, a file cost 5 to 6 ms: 39% in the mounts, 31% in the metadata servers, 17% in the load and
13% in the block servers, with some 110 context switches. No part has a peak. In a mount (profiled a little earlier), 39% is system calls, 15% the runtime finding work or sleeping, 8% the cache and 7% the allocator. An unsafe cache in the kernel would save 8% of the whole.
Job start and `ls -l` miss for the same reason: each name that is not lent to the kernel costs a request and two wake-ups.

## Did the fixes cost anything?

At `cbd4f41` the main job made [1.7 times MooseFS's rate](results-of-format-1.md#beside-the-peers), where it had made 2.0. So we ran it in turn with `72a6174` on one machine. The older made
4,106 / 3,161 / 4,334 / 4,795 / 5,011 files a second, and the newer 3,801 / 3,722 / 4,580 / 4,960 / 5,127. The rate followed how long the machine waited for its host. The older had also run beside MooseFS:

| | Paddock, `72a6174` | MooseFS |
|---|---|---|
| Main job, files/s | 2,881 / 3,375 / 3,990 | 1,710 / 1,630 / 2,354 |
| One directory, files/s | 6,110 / 7,107 / 8,227 | 2,477 / 2,439 / 2,849 |
| Job start, tasks/s | 772 / 711 / 920 | 285 / 240 / 290 |

Later fixes to healing and to the block servers' journal cost nothing that we could see: 3,402 / 4,111 / 4,570 / 4,559 / 4,398 files a second at `aa5e11b`, and 3,925 / 4,167 / 4,460 / 4,500 / 4,656 at `3341bab`, in turn.
Nor did the last tidying and its fixes: 4,474 / 4,067 / 4,172 / 4,538 / 5,017 at `d855355`, and 4,782 / 4,287 / 4,449 / 4,828 / 4,891 at `a56a2ff`. At 2,500 a second the slowest 1% took 24 / 32 / 42 / 35 / 55 ms before, and 38 / 36 / 30 / 32 / 32 after.
The fixes since then were timed against `d855355` twice, because the first set had them 2% slower and the runs differ by far more. The second had them 2% faster.

| Files a second | `d855355` | `ad0f61f` |
|---|---|---|
| First set | 4,562 / 4,532 / 5,147 / 4,989 / 4,965 | 4,227 / 4,876 / 4,952 / 4,850 / 4,328 |
| Second set | 4,667 / 4,713 / 4,891 / 4,961 / 5,116 / 4,984 / 5,294 / 5,381 | 4,649 / 4,863 / 4,650 / 5,045 / 5,182 / 5,079 / 5,284 / 5,173 |
| Median of all | 4,965 | 4,876 |
One of them took nine tenths off the slowest 1% [while a block server is silent](healing.md#a-block-server-that-stays-silent).

## Frames

Block servers spent five cores on 700 MB/s. The cause was memory: on these virtual machines a page that has never been touched is slow, and a plain
`dd` made 466 MB/s the first time and 3,500 the second. Large writes are now dropped from the page cache once they are on the disk (`b629c20`).
On 8-core machines, one run each, 4 mounts went from 358 and 621 to 1,198 MB/s, and one writer from 446 to 995. It has a cost: frames that are read
back at once now come from the disk, at 875 MB/s against 989 and 1,377.

## Wrong guesses

- That the servers would be the limit. The mounts and the programs above them are more than half of it.
- That syncs were why a commit took 8 ms. Half of that remained without them.
- That one processor for every process would be best. Servers then wait behind their own syncs: 980 files/s on 8 cores, against 1,394.
