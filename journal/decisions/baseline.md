# The baseline

Commit `cc15e67` is the first whole version on which we ran the main job: Raft, two copies, TLS, every sync, and no cache of any kind
in the mount. Every later figure is to be read against it.

    BASELINE=bin/paddock SYSTEMS='Baseline MooseFS CephFS' LOADS='render hotdir' DURATION=8s compare/run

One otherwise idle virtual machine with 32 cores and one disk. 32 FUSE mounts with 4 writers each, flat out, for 8 s after a warm-up.
Paddock had one partition, 3 metadata servers and 3 block servers. The systems took turns, each on a new filesystem, with a new seed for each
round. Every run is listed. None had an error or a wrong answer.

| Main job (`bench render`) | Files/s | Median wait, ms | Slowest 1%, ms |
|---|---|---|---|
| Paddock `cc15e67` | 287 / 303 / 285 | 413 / 389 / 405 | 590 / 545 / 578 |
| MooseFS 3.0.117 | 2,130 / 2,411 / 2,161 | 51 / 44 / 49 | 88 / 78 / 107 |
| CephFS 16.2, ceph-fuse | 359 / 345 / 359 | 257 / 257 / 247 | 524 / 556 / 534 |

| One directory (`bench hotdir`) | Files/s | Median wait, ms | Slowest 1%, ms |
|---|---|---|---|
| Paddock `cc15e67` | 2,295 / 3,019 / 2,947 | 51 / 38 / 38 | 114 / 90 / 94 |
| MooseFS 3.0.117 | 2,939 / 3,073 / 2,731 | 42 / 40 / 45 | 85 / 101 / 97 |
| CephFS 16.2, ceph-fuse | 1,628 / 1,535 / 1,389 | 71 / 74 / 81 | 202 / 206 / 206 |

The peers keep their default caches, and neither makes a file durable at `close`, as Paddock does. The commit is fit only for measuring: the torture
later found that it reports a failed read as the end of the file ([bugs.md](../bugs/before-f7c9a75.md)).

The baseline is last on the main job, at about a seventh of MooseFS, and level with it in one directory. The difference between the two loads is
mostly path walks. A file of the main job names about 13 paths, each about 8 deep, and with nothing cached every step of every walk is a trip through
FUSE and then to a metadata server. That is some hundred round trips for the three or four that change anything. So the first thing to build is the cache.

## What the load generator had to get right

- **Waits count from when a file was due.** Each mount has a schedule that runs whether or not a thread is free, and files that were never
  begun are charged their wait so far. Otherwise a stall of a second would show as four slow files a mount.
- **Victims are named beforehand.** Calling any mount that had errors a victim would excuse exactly the errors that matter.
- **A killed mount's path is an empty directory for a moment.** Its `ENOENT` would count as a wrong answer, so calls start from a
  descriptor of the mount, which gives `ENOTCONN` until its successor is there.
- **Only a mount that has seen the old version can be stale.** So a file that is checked keeps one witness, for its first version, its
  replacements and its absence.
- **A wrong answer must not be a short cut.** A task of `bench jobstart` that reads a stale input still does the rest of its work.
