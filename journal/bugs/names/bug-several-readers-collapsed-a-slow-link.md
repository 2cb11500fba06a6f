# Several readers collapsed a slow link

**Found by** a tester, with `slow-downlink-serves-several-readers`. `b081fdbd` has it too. [The earlier fix](bug-a-reader-wasted-a-slow-link.md) had been tried with one reader.

**How it showed.** Four `cat`s on a link of 100 Mbit/s finished no file in three times the time that they needed, and nine tenths of the bytes that were sent were thrown away.

**Cause.** A prefetch is given up after 2 s, and its bytes are sent all the same. Only memory bounded the prefetches, so once they filled over 2 s of the link they all expired, and were asked for again behind themselves.
A handle also counted as idle, and dropped what it had fetched, while its reader was waiting.

**Fix.** The mount has one limit on the bytes of prefetches that are on their way. One that takes over a second sets it to half of what was on the way when it began, and those that take under half a second raise it. There is no limit before the first slow one. A handle is idle only from the end of its last read.

| One run each | Needs | Before, after three times that | After |
|---|---|---|---|
| 100 Mbit/s, 16 files of 16 MiB | 23 s | 79 MiB read, 825 sent | 25 s, 286 sent for 256 |
| 100 Mbit/s, 4 of 48 | 17 s | 51 read, 608 sent | 18 s, 213 for 192 |
| 20 Mbit/s, 1 of 30 | 13 s | 6 read, 93 sent | 17 s, 39 for 30 |
| 1 Gbit/s, 64 of 20, `--memory 8GiB` | 11 s | 635 read, 3,957 sent | 13 s, 1,574 for 1,280 |

**Rejected.** To let a read wait for as long as its server sends anything would have made a server with a slow disk worse than a dead one.

**Cost.** One slow block server, or an outage, shortens the read-ahead of all the mount's readers until some prefetches have been quick.

**What is left.** The first burst can still expire. Reads that programs wait for are not limited, so hundreds of readers on such a link can still ask twice.

**Test.** `client`: `TestReadersThatShareASlowLinkAreSentLittleTwice`.
