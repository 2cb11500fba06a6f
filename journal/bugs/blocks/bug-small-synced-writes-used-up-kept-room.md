# Small synced writes used up the kept room

**Found by** us, when [reservations were built](../../decisions/reservations.md).

**How it showed.** A log reserved 1 MiB on disks that then filled, and synced records of 100 bytes. It got `ENOSPC` long before its 3,000th.

**Cause.** Each record takes a page. Compaction would have packed them, but it had no room, watched an arena for 20 s first, and ignored waste that was under an eighth of its arena.

**Fix.** Writers leave 1.25 MiB of the kept room to compaction, which on a device has its reserve. While any server keeps room, the leader asks each second whether one has run out.
It then packs that server's most wasteful arenas at once, and only their pieces whose pages or chunks then come free. The leader also asks for the arenas of the writers in kept room, since only what is sealed can move.

**Rejected.** To append within a page that already has confirmed bytes would put those at risk in a power cut, on every copy at once.
A first version chose pieces by their pages on devices too. The few that it left kept every chunk in use, so it lost room, and `TestCompactionLeavesKeptRoomWhereItWas` failed in 3 runs of 10.

**Test.** `sim`: `TestSmallSyncedWritesFitTheirReservation`. Case: `small-synced-writes-fit-their-reservation`.

**What is left.** A packed piece has a note, which no reservation counts. So the slack can still run out after more than 100,000 such pieces.
