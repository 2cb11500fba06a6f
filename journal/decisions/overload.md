# Too much load, and one runaway node

**Choice:** bounded queues at each step, and no scheduler between callers.

A mount has 128 changes under way at most, and a server takes 2,048 calls from one connection. The question was whether
that is enough, or whether servers need a fair queue for each caller, which would cost every call a hand-off.

Measured at commit `4804085`, on one quiet 32-core machine that ran 3 metadata servers, 3 block servers, 64 mounts and
the load, with a lease of 5 s. Ranges cover three runs of 4 to 12 s. No run had an error, a wrong answer or a lost lease.

| `bench render`, 64 mounts | Files a second | Slowest 1%, from when the file was due |
|---|---|---|
| Flat out, 4 threads each | 2,095-2,487 | 0.33-0.35 s |
| Twice that offered, 16 threads each | 2,546-3,028 | 7.7-8.9 s |

Throughput holds, and callers fall behind their schedule.

| `bench render`, 8 mounts, 500 files a second offered | Files a second | Median | Slowest 1% |
|---|---|---|---|
| Alone | 501 | 12-14 ms | 21-23 ms |
| Beside one client with 2,000 threads, which made 10,260-12,538 files a second | 498-502 | 18-24 ms | 36-62 ms |

A runaway node starves nobody, so there is no fair queue. It does about double the others' waits, and in one run of three that
took them past 50 ms. `paddock top` names it.

That held while the servers had processors to spare. Once they had none it did not, so there is now [a fair queue](../bugs/store/bug-overload-stalled-every-caller.md), which a call meets only then.
