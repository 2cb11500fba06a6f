# What partitions buy, and what they cost

All on one virtual machine with 32 cores and one disk, at commit `f745c95`, with three replicas, TLS and every sync.
A range covers three runs of a few seconds each. `compare/partitions` repeats them.

## How many

The main job, flat out, from 128 clients in one process with no FUSE, on three metadata servers (`compare/partitions count 1 4 16 64`).

| Partitions | Files/s | Slowest 1%, ms | Transactions in an entry | Metadata servers' CPU for a file, ms |
|---|---|---|---|---|
| 1 | 2,021-2,330 | 405-494 | 32-45 | 1.1-1.2 |
| 4 | 3,066-3,600 | 339-374 | 12-13 | 1.9-2.2 |
| 16 | 3,607-4,001 | 252-319 | 3.3-3.8 | 2.0-2.3 |
| 64 | 3,463-3,913 | 289-405 | 1.7-1.8 | 2.1-2.5 |

**Read these only against each other.** The machine's host was busy: in each run of 35 s its cores spent 50-143 s waiting for real ones, where
the runs below waited 1-5 s. The clients' caches were cold, so a file also cost about five look-ups at a server. And 512 threads flat out measure a queue, not a wait.
An offer of 4,000 files a second was not kept up with at any count.

One partition has one leader, so two servers only follow. Beyond one for each server, the rate hardly moves. Entries get smaller in proportion,
but that costs little, because the partitions still share their syncs and their messages. So 4 is the default, and a farm loses little by taking 64.

## A lone client

One thread on one mount, in microseconds a call (`compare/partitions alone 1 16`).

| Partitions | mkdir | Create and close | Rename between directories of one partition | Rename across partitions |
|---|---|---|---|---|
| 1 | 1,331-1,465 | 1,426-1,838 | 1,400-1,636 | |
| 16 | 2,843-3,182 | 1,691-1,741 | 1,460-1,640 | 3,358-3,674 |

A call that stays in one partition costs about the same. One that crosses, as most `mkdir`s do, takes a little over twice as long: two rounds of the log, and its remote reads.

## More servers

Empty files made in 600 directories by 1,024 threads, with 12 partitions and two cores for each server (`compare/partitions servers 3 6`).

| Servers | Transactions/s | Servers' CPU for each, µs | Cores in use |
|---|---|---|---|
| 3 | 48,321-50,584 | 97-101 | 4.9 of 6 |
| 6 | 74,203-79,621 | 107-109 | 8.0-8.5 of 12 |

That is 1.53 times, and **short of the 1.7 that we wanted**. A transaction costs a tenth more with six, which alone would allow 1.8. But the six were
further from busy than the three, so something else held them back. We have not found out what. The fixed number of threads, and the one disk that all
the servers sync, are the first things to try.

## One directory

500 clients made 27,888-29,821 empty files a second in one directory (`compare/partitions hotdir`), with 91-98 to an entry. The aim was 20,000.

## Losing a leader

The main job at 1,500 files a second, while the server that leads partition 0 is struck (`compare/partitions stall KILL STOP`). There were no errors.

| | Longest stall, ms |
|---|---|
| Killed | 621-791 |
| Paused | 670-691 |

400 ms of that is the silence that we wait for, and 100 ms is the new leader's interregnum. A change to a key that mounts have cached can wait longer ([caching](../docs/caching.md)).
