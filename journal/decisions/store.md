# Which store holds the metadata

**Choice:** a state machine of our own on Pebble, agreed by `go.etcd.io/raft/v3`, in many Raft groups.

The farm needs 40,000 files a second and 300 million files present. Before writing Paddock we tried
stock etcd, and a thin state machine under three Raft libraries. The trial is commit `5d1ec53`
(`git show 5d1ec53:trials/store/RESULTS.md` has the method and every run). None of its code is in use:
it could not recover, fail over, or read beside its writes.

It ran on one virtual machine with 32 cores and 125 GiB, three replicas sharing one disk. A file was two
transactions, a create and a publish, from 800 clients. A range covers three runs.

## Stock etcd 3.7.4

| | Files/s |
|---|---|
| A create compares its parent's version; 500 clients in one directory | 44-46 |
| A create compares only that its name is absent | 7,025-7,599 |
| The same, 128 to a request through a gateway | 11,509-13,404 |

The first row took over 460 tries for each create. It is why Paddock changes a directory's times and counts
by max and add, and never compares them. The last row is as far as batching goes, because etcd applies on
one goroutine, and that was 94-100% busy.

Size rules etcd out more firmly than speed. At 2.34 million files a member took 2.9 GB of memory and about
90 s to restart. In proportion, 300 million files would take 370 GB and three hours.

## Our own state machine

| With 2 million files | Files/s | Slowest 1% of transactions at 40,000 files/s, ms |
|---|---|---|
| etcd's raft 3.7.0 | 119,000-131,000 | 6.8-7.8 |
| hashicorp/raft 1.7.2 | 105,000-116,000 | 15-21 |
| dragonboat v4 (unreleased) | 102,000-122,000 | 6.1-18 |

Speed hardly separates them, and the first row is flattered a little, since its log was never read back. We took
etcd's because it has no threads, clock or I/O of its own. So many groups can share one log sync and one
connection, and a cluster can run on virtual time. It also had 15 authors in a year, to 10 and 1. The price is
that the log, the transport and snapshots are ours to write.

| With 333 million files, on etcd's raft | Files/s |
|---|---|
| Spread over 1.5 million directories | 57,000-71,000 |
| One directory | 121,000-138,000 |
| Spread, with followers that only log (a guess at a machine for each replica) | 111,000-131,000 |
| The state machine alone, on one thread | 13,100-14,700 |
| The same, with 12 threads fetching the compares ahead | 68,000-79,000 |

300 million files took 32 GB, or 108 bytes each, and reading every key took 210 core-seconds. The leader spent 40% of
its CPU reading compares, 19% compacting, 18% inserting, 11% on sockets and 4% on Raft.

## Why not one group, then

The trial itself concluded that one would do. But its files were two transactions and no reads, and the main job's are
about 3.5 transactions and several reads. One group needed all of a large machine and a store that fits in the page cache,
and could never use a second machine. An 8-core machine answered at most 145,000 empty calls a second. So the store is
partitioned, and an inode's number names its partition.

## Wrong guesses

- *A batching gateway will rescue etcd.* It gained 1.6 times, where 5 were needed.
- *Raft or fsync will be the limit.* Point reads and the memtable were.
- *One thread can apply 40,000 files a second.* It applied a third of that.
- *Batches will form by themselves.* Eight slots made convoys, with a median wait of 10-13 ms. One entry every 200 µs gave 4 ms.
- *Small memtables will be quicker.* At 32 MiB, level 0 grew to 16 sublevels in 105 s. At 128 MiB it stayed at one.
- *Pebble's `Get` always uses bloom filters.* It skips those of the bottom level, which is where proving a name absent costs most.
- *More threads will be quicker.* With 800 connections, 8 made 52,000 files/s and 32 made 31,000.
- *Dragonboat's own copy of Pebble will clash with ours.* It built at once.
