# The whole machine's account of one file

The main job ran at 0.8 times MooseFS's rate on one machine, and the aim is 3. Earlier profiles were each of one process, on a few shared cores.
`compare/account` divides the whole machine's CPU by role, and with `perf` by cause. `ACCOUNT=perf compare/run` runs it.

All figures are from 32 virtual cores of an AMD EPYC, with 32 mounts of 4 writers, as an ordinary user in trees of mode 2770, on disk.
Its host stole from 0.2% to 20% of the time, so rates wander by a third. CPU for a file wanders by a tenth, and we steered by that.

## Where it went, at `3b7a74cb`

| µs for a file | Paddock | MooseFS | Paddock's largest parts |
|---|---|---|---|
| Files a second | 1,237 and 1,418 | 1,776 and 2,004 | |
| The load | 1,860 | 1,810 | 75 sleeps in FUSE requests, against 34. Its own code is 200. |
| Mounts | 9,250 | about 4,000 | Go code 3,030; `/proc` 1,490; answers, which wake the caller, 1,070; `epoll` 640; the runtime's monitor 630; allocator 490; scheduler 390; sending 370; TLS 320; page faults 200; reading requests 200 |
| Metadata servers | 2,410 | 430 | Go code 900; Pebble 300; sending 300; TLS 190; allocator 170; syncs 140 |
| Block servers | 1,120 | 4,450 | Go code 250; TLS 140; syncs 130; sending 120; writing 110 |
| Idle | 6,400 | 6,000 | |

The parts are those of the second run of Paddock and the first of MooseFS, whose mounts are what the other roles left over. The collector was under 2% in every role.
A file was 74 requests, 38 looks in `/proc`, 11 calls to metadata servers, 3.3 to block servers, 2,200 allocations in the mounts, and 160 sleeps in all.

**A request costs about 0.1 ms there,** in the mount and its caller together. On three busy cores of an Intel Xeon the same file cost the mount 2.7 ms, so such a profile understates the mount threefold.

## The floors

- **The kernel's part of one request** is about 45 µs on that machine, whatever serves it: 20 for the caller's sleep and waking, and 25 for the mount's, with its read and its write.
  Linux 6.12 and 7.3 ask for the top directory's ACL at every path, which is 14 requests a file. With the 13 or so that open, read, write, close and change, that is 1.2 ms before any of our code runs.
- **Two synced copies and three commits** cost the servers 3.5 ms. TLS, sending and syncing alone are 1.1 of that.
- **The loop is closed.** 128 writers make 7,300 files a second only if a file takes 17 ms, with its 3.5 changes and its data in turn. It took 85. With the servers' data in memory the rate rose by a third, and with 16 writers a mount about as much.

So 4 ms for a file would leave under 2 ms for all of our own code, in every role, where it took 9. No change to the transport reaches that.

## What we tried

Each was alone on top of the same commit, run in turn, twice. The first round had up to 20% stolen, and the second under 2%.

| | Files/s | Mounts' ms for a file | |
|---|---|---|---|
| Nothing | 1,192 and 1,657 | 9.9 and 9.0 | |
| Looks that do not wake the monitor, and fewer of them | 1,245 and 1,830 | 8.0 and 7.0 | Kept |
| Each mount pinned to one core | 1,438 and 1,803 | 9.3 and 8.3 | A render would take that core |
| The same, with its four writers on that core | 1,832 and 2,081 | 7.9 and 7.4 | Only a bound, for FUSE over io_uring too |
| Huge pages for the heap | 1,516 and 1,796 | 9.2 and 8.5 | Within the noise, and it costs memory |
| Polling for 40 µs after an answer | 1,237 and 1,618 | 11.5 and 10.5 | Lost |
| The same, yielding the core meanwhile | 1,450 and 1,600 | 10.9 and 10.2 | Lost |

Our wrong guess was that cold caches made that machine three times as dear, since each wake-up lands on another core. Pinning both sides to one core saved only a sixth.
That bound is also why we did not build FUSE over io_uring, which studios' kernels lack anyway.

**The monitor thread.** An ordinary system call wakes it. If the call then lasts 20 µs, as the reading of a stack does, it hands the mount's only processor to another thread.
A raw call does neither, but must never wait for the mount. A thread's `syscall` and `stack` wait only for `exec_update_lock`. `execve` takes that once its other threads have ended, and under it may flush, unlock and write back, but looks nothing up.
So `fusedev.HoldsUpCaller` names the requests whose callers are read raw. `execs-do-not-deadlock` and `exec-beside-an-open-file-ends` hold on Linux 6.1.

**Two looks became cheaper calls.** `capget` says that a caller has no capability, and then its user namespace does not matter. `tgkill` with no signal confirms that a thread is still in the process where it was last found.
The file of `TestOrdinaryWorkCostsNoMoreThanItDid` went from 24 looks to 17. We did not time these apart from the raw reads.

## A second round, at `e159021d`

That has the looks above, kept ACLs and inputs, fewer calls for busy directories, and two more changes of this kind. The notice that follows an ACL is a raw call, and the worker that finished last gets the next request or call.
The runs were in turn, of 7 s, with 512 MiB of textures. The first run in each of the first two rows had 4% and 7% stolen, and the others under 2%. None had an error or a wrong answer.

| | Files/s | Mounts' ms for a file | Their sleeps | |
|---|---|---|---|---|
| As it is | 1,560; 2,038; 1,943 | 7.8; 6.6; 6.7 | 43; 32; 34 | |
| Without those two changes | 1,585; 1,966 | 7.9; 7.0 | 60; 53 | They were not timed apart. The rate is within the noise. |
| Profile-guided optimization | 1,880; 2,166; 1,996 | 6.7; 6.2; 6.6 | 34; 33; 33 | Within the noise, so not worth a stored profile |
| Mounts held to one processor | 2,024; 2,193 | 6.3; 6.3 | 37; 28 | A node that streams frames needs more |
| MooseFS | 2,034; 2,478 | 4.2; 3.9 | 91; 87 | |

**The aim is missed: the median is 0.86 times MooseFS's.** A file still takes 11 ms of the machine, 69 requests and 29 looks.

## What is next

- 29 requests for ACLs and 15 for attributes are still two thirds of a file's requests, and so about 4 ms. The top directory accounts for about 14. Count the rest by node under this load, since the test of costs has no busy directory.
- The mount's Go code has no hot spot. It makes 27 allocations for a request, and three timers for a call.
- A mount that has grown to two processors returns to one only below 0.47 of a core, which is about what this load takes. A better rule could gain up to 5%.
