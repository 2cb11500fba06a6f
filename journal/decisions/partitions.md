# What partitions buy, and what they cost

With three replicas, TLS and every sync. A range covers three runs of a few seconds each. Unless a section says otherwise, they were on one
virtual machine with 32 cores and one disk, at commit `f745c95`. `compare/partitions` makes each measurement on one machine.

## How many

At `334a4b0`, on 8-core virtual machines: one for each of three metadata and two block servers, and three for 48 clients with no FUSE. The load is
`bench render --clients 16 --writers 4 --keep 1s` on each, flat out, for 6 s after 5 s of warming up.

| Partitions | Files/s | Slowest 1% at the worst of the three, ms | Transactions in an entry | Metadata servers' CPU for a file, ms |
|---|---|---|---|---|
| 1 | 2,494-3,065 | 114-136 | 8.7-10.7 | 1.1 |
| 4 | 3,239-3,464 | 103-105 | 3.0-3.3 | 1.3-1.4 |
| 16 | 2,907-3,210 | 126-163 | 1.5-1.6 | 1.6 |
| 64 | 3,214-3,301 | 107-116 | 1.2-1.3 | 1.7-1.8 |

No metadata server used more than 2.3 cores, so the rates are those of 192 threads that wait for a slow network, and not the servers' limits.

One partition has one leader, so two servers only follow. Beyond one for each server, the rate hardly moves. Entries get smaller, which costs a quarter more
CPU at 64, and no more than that because the partitions still share their syncs and their messages. So 4 is the default, and a farm loses little by taking 64.
An earlier comparison, at `f745c95` on one machine whose host was busy, had the same shape.

With 4, one of three servers leads two. In 16 pairs of runs on one 8-core machine at `92f0dee`, 3 partitions made a median of 1.03 times the files, from 0.77 to 1.29. We left it.

## A lone client

One thread on one mount, in microseconds a call (`compare/partitions alone 1 16`).

| Partitions | mkdir | Create and close | Rename between directories of one partition | Rename across partitions |
|---|---|---|---|---|
| 1 | 1,331-1,465 | 1,426-1,838 | 1,400-1,636 | |
| 16 | 2,843-3,182 | 1,691-1,741 | 1,460-1,640 | 3,358-3,674 |

A call that stays in one partition costs about the same. One that crosses, as most `mkdir`s do, takes a little over twice as long: two rounds of the log, and its remote reads.

## More servers

Empty files made in 600 directories, with 12 partitions and two cores for each server. At `334a4b0` each server had a virtual machine and a disk of its own, and
4,096 threads ran on the other cores of eight machines (`bench hotdir --clients 8 --writers 64 --bytes 0 --directories 600` on each).

| Servers | Transactions/s, in turn | Servers' CPU for each, µs |
|---|---|---|
| 3 | 31,649 / 34,599 / 36,363 | 120-141 |
| 6 | 65,922 / 79,016 / 72,581 | 106-138 |

That is **2.0 to 2.3 times**, where we wanted 1.7. More than 2 is probably because the machines differ, and the three included the slowest.

On one machine, with one disk and 1,024 threads, it had been only 1.53 times: 48,321-50,584 against 74,203-79,621 (`compare/partitions servers 3 6`, at `f745c95`).
There the six used 8.0-8.5 of their 12 cores, so something else held them back. The shared disk and the number of threads are the suspects; we changed both at once, and the code too.

## One directory

500 clients made 27,888-29,821 empty files a second in one directory (`compare/partitions hotdir`), with 91-98 to an entry. The aim was 20,000.

## Losing a leader

The main job at 1,500 files a second, while the server that leads partition 0 is struck (`compare/partitions stall KILL STOP`). There were no errors.

| | Longest stall, ms |
|---|---|
| Killed | 621-791 |
| Paused | 670-691 |

400 ms of that is the silence that we wait for, and 100 ms is the new leader's interregnum. A change to a key that mounts have cached can wait longer ([caching](../../docs/caching.md)).
