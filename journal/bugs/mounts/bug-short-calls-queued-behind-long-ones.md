# Short reads and writes queued behind long ones

**Found by** a tester, a model, of [the bound on a mount's requests](bug-many-callers-took-a-mount-beyond-its-memory.md). No release had it.

**How it showed.** While 128 threads wrote 1 MB each to a partition that was down, a save of 64 KiB elsewhere took 19 s. While 128 threads read 32 MiB each on 1 Gbit/s, a read of 64 KiB took as long.

**Cause.** A request holds its room while it waits for servers, and all others waited for that room in one queue.

**Fix.** A request of up to 128 KiB that finds the room full has a smaller one, which no long request can take (`fusedev/room.go`).

**Test.** `TestARecallAndAShortWriteWaitForNoLongOnes`. `long-reads-hold-up-no-short-one` holds.

**Cost.** Reads and writes can each take an eighth more than their share of `--memory`.

**Still open.** A long call still queues behind those that wait for an absent server, and each one's patience begins with its turn. So the last of 128 writers gets its error after three times `--patience`, and `writers-to-a-lost-partition-hold-up-no-other` fails on that. Neither of these was built:

- To count the wait for room towards the patience would fail calls that only queue behind slow traffic.
- To give each partition at most half of the room does not help when a set of several is down.

The lead that is left is to have a write record its intent while its bytes are still in the pipe.
