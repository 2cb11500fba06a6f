# Fewer look-ups

The preludes that this describes gave wrong answers, and [have been removed](../bugs/permissions/bug-look-ups-were-answered-by-guess.md).

## The problem

After the [cache](caching.md), a file still cost 29 requests from the kernel and about seven calls to a metadata server. Half of those calls were look-ups of the mount's
own output: the kernel looks a name up before it creates, renames or removes it, with the directory locked. On separate machines each is a round trip
of 2 ms, and other threads that want the directory queue behind it. The rest of the requests are mostly look-ups that the mount answers from memory, at two wake-ups each.

All runs below are the main job on 8-core virtual machines whose hosts were busy. One commit varied by half within minutes, so compare only within a row.

## Answering the kernel's own look-ups: kept

We had twice put this aside, because a request does not say what it is for. But the caller's system call does, and a mount may read it (`mount/preludes.go`, `5b91cff`).
Two sets of three mounts ran side by side on one node against the same servers, each at 150 files a second. That node's round trips took about 5 ms.

| | Median, ms | Slowest 1%, ms |
|---|---|---|
| Asking a server | 121 / 119 / 121 | 289 / 465 / 691 |
| Answering preludes | 99 / 94 / 90 | 219 / 233 / 257 |

On one machine it gains nothing that we could see: 994, 1,078, 1,019 and 1,143 files a second before, and 1,049, 1,080, 1,180 and 1,058 after. The servers save
about what the mount spends, since reading another process's memory may block, and so wakes the runtime's monitor: ten more context switches a file.

It is narrow on purpose. A rename between directories, a path with `..` or through a symbolic link, and a caller that the mount may not trace all ask a server as before.

- **Matching only the last name of the path** would be wrong for `link/out`, where `link` leads through another `out`, and for a filesystem stacked on ours. So the whole path must match. Even that is not enough for an overlay ([bugs.md](../bugs/before-f7c9a75.md)).
- **We meant to answer with remembered attributes.** Those could put an old size back in the kernel. A notice just before the reply makes the kernel ignore them, so nothing need be remembered but the inode.
- **We thought that `ESTALE` from a look-up always makes the kernel start over.** If it was only checking a name that it holds, it drops the name and asks again. The first test caught that.
- **A grant of the new name to its creator** was the other design. A delete from any other node would then have to recall it, perhaps from a dead mount.

## Lending the names of files to the kernel: not built

To see what it could be worth, we lent every cached name and missing name for 2 s with no way to take them back, which is unsafe, and was never on main.

| In turn, three runs | Files/s | Callers' context switches a file | CPU of mounts and callers, over that of the servers |
|---|---|---|---|
| As it is | 1,267 / 1,101 / 1,002 | 36 to 39 | 1.06 / 1.10 / 1.04 |
| Everything lent | 1,594 / 1,117 / 986 | 21 to 24 | 0.92 / 0.89 / 0.88 |

That is 8% of all the CPU at the very most. A safe version would lend less, and needs a way to take a name back. The notice for one name waits for a lock that the change itself may hold, and once kept
a killed mount alive ([bugs.md](../bugs/before-f7c9a75.md)). The notice for all names waits for nothing, but makes `getcwd` fail for a moment. Loans of 10 ms would speed up `ls -lR`,
but leave no slack for a kernel whose clock tick is late. So long paths still cost a request for each directory that is not in steady use.

## Polling for the caller's next request: lost

A path is a chain of requests, so after each answer the mount polled for 80 µs instead of sleeping (`ad3c891`). At 400 files a second it cost 30% more CPU in the
mounts, and the slowest 1% went from 40 and 44 ms to 78 and 81. Flat out it made 830 and 780 files a second, against 979 and 741.

## Asking the scheduler: lost

On a 32-core machine a metadata server's thread waited twice as long as it ran. We changed settings every 1.5 s under one steady load, in random order, four times each, in two runs.

| | Transactions/s |
|---|---|
| Nothing changed | 13,130 / 13,110 |
| Servers at nice -10 | 14,075 / 13,973 |
| Servers with slices of 100 µs | 11,870 / 12,755 |
| Servers real-time | 11,910 / 12,106 |
| Each mount pinned to a core | 12,740 / 13,572 |

Even with no wait for a CPU the servers were no faster, which is what sent us to [the commit itself](commits.md). Nice is worth 7% where servers share a machine with mounts, and is left to the operator.
