# Slow disks and links saved nothing

**Found by** an independent test with a hundred mounts.

**How it showed.** A hundred mounts each copied 10 MiB to three disks of 8 MiB/s, which is 84 s of work. All got `EIO`, while the disks wrote 4,894 MiB for the 2,000 that were needed. So did one copy of 20 MiB over 10 Mbit/s.

**Cause.** A writer gave a piece up after 0.7 s, time in a queue included, and sent it again. The first was still sent and written, and nothing narrowed what was in flight. A connection that was still sending a long call passed for silent, since its pings waited behind that.

**Fix.** Once a live server has been too slow, a writer sends one piece at a time, and more as they are confirmed. Each further slow server makes it eight times as patient, up to 45 s. One alone does not, since it may have a hung disk.
A block server has at most 64 MiB at its disk, and drops what is given up while it waits. A server says that it hears a long call as that arrives.

| Built | Frames saved, of 100 | MiB written |
|---|---|---|
| Nothing | 0 | 4,894 |
| The writer's part, four times as patient | 96 | 2,870 |
| Eight times | 84 | 2,926 |
| That, and the server's bound | 100 | 2,400 |

Each is one run on a busy machine.

A second independent test found that the raised patience never ended for a writer of small files (`hung-disk-is-soon-left-after-a-slow-spell`). It now ends after 3 s without a slow piece.

**Test.** `TestAWriterSendsFewPiecesTwiceToDisksThatAreAllSlow`, `TestWritesThatWereGivenUpInTheQueueNeverReachTheDisk`, `burst-of-frames-on-slow-disks-is-saved` and `slow-uplink-saves-every-file`.

**Cost.** During such a spell a writer may take 45 s to leave a disk that then hangs.

## Saves that need longer than the patience

**Cause.** A piece's patience ran while it queued behind the mount's other pieces, so five files that needed 170 s of a link gave `EIO`.

**Fix.** The patience begins again whenever a piece is confirmed during congestion. So a hung disk or an outage still ends a save after one patience. The window also stops growing once the patience for one try can grow no further.

**Test.** `TestAPieceOutlastsThePatienceOnlyWhileThoseBeforeItMove`. In `slow-uplink-saves-five-files` no save gets an error any more, but the case ends `cp` after 200 s, and five runs took 183 to 201 s. It stays an expected failure.
The rest is pieces that are given up and sent again, when one connection gets little of the link. To wait for those would need the count of bytes that the peer has acknowledged.
