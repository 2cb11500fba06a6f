# `fallocate` reserves room

## The problem

`fallocate` only set the size. A task allocated 20 MiB, another node filled the disks, and the task's write got `ENOSPC`
(`cases/blocks/allocated-space-can-be-written`). On disks of 100 MiB, an allocation of 1 TiB succeeded (`allocation-beyond-the-disks-is-refused`).

## The options

| | What happened, or why not |
|---|---|
| `EOPNOTSUPP` | Tried earlier. glibc then writes a zero to each block, and 2 of 5 files that two nodes shared had zeros in synced bytes. |
| `EINVAL` | Tried earlier. `fallocate(1)`, `posix_fallocate` and qemu-img's `falloc` all fail. |
| Write zeros | Not built. Every write goes to fresh space, so the zeros would take room and keep none. |
| Credit | Not built. It belongs to one tenure of one node, is 32 MiB at most, and ends with a restart. |
| An arena for each reservation | Not built. Arenas have one writer, and a fence or a move ends its tenure. |
| **A count in the inode, a sum in the partition, and a floor on each block server** | Chosen. |

A floor needs no record of who has spent what. Ordinary writers stop above it, reserved writers may go below it, and whatever is freed refills it first.
So a dead writer's orphans, a retried piece and a restart need no rules of their own.

## The parts, and what each replaced

**The inode has spans and a count.** A bare count cannot tell a second `fallocate` of the same bytes from one of new bytes, nor a write into the
reservation from one beside it. A list of only the unwritten ranges grows with every random write, and would need a table, with steps for truncation, the trash and fsck.
So the spans stay as they were allocated, and the count is the holes in them. Both change where an extent is made or cut, which is two lines.

**Room is kept first, and the file changes afterwards.** The other order needs an undo, which a crash loses, and callers that overfill together refuse each other.
The control partition stores, for each partition, how much is kept for it. The allocation's own transaction compares that. A grant that nobody uses is lowered a second later, by the same step that follows publications and deletes.
So nothing has to be given back by the one who asked.

**A mount asks only when it must.** It learns whether a write is reserved from the file's partition, once it has no credit or has been refused. To send the spans with the attributes would have missed
a reservation that another node made after the open. A file with no reservation gains no call, key or commit until a write is refused, and then one call.

**Any placement must do.** On three servers of 10 with two copies, 15 fit, but only if the pieces are dealt round. A writer that stays on two of them stops at 10.
To steer every node's pieces would need the leader in each write. So the leader admits only what fits in the worst order (`certainBytes`).

**A file in the trash is listed as unlinked while it has a reservation.** The first plan was to end it at the delete. But a program that makes a scratch file, unlinks it and then allocates would have
had no room, or kept it until the trash expired. The census that frees unlinked files already knows when the last descriptor has gone.

## Wrong guesses

- That only the leader could commit to the control partition. A deposed one's transactions are forwarded. Hence the claim, and the serial that block servers compare.
- That a floor makes a dead writer harmless. Its unpublished pieces lie in the kept room until they are swept, and its rerun would be refused meanwhile. A reserved write now waits 45 s for that.
- That compaction should leave kept room alone, as a rebuild does. On a device only compaction frees partly dead chunks, so a floor that was not met would have stopped the one thing that could meet it.
- That a merge should never take kept room. On five full servers with 120 MiB reserved, one with a new disk was told to keep nearly all of it, and never got its copies back
  (`new-disk-is-refilled-beside-a-reservation`). To cap what the emptiest domain keeps would cure only like servers. So a catch-up may take kept room, and reservations count only on what it is sure to leave.
- That a lost server's room is simply gone. With one of two lost, `fallocate` gave `ENOSPC` on empty disks, where a write waits (`allocation-waits-for-a-lost-server`).
- That reserved writes could be stored one by one, as all others are when space is low. Calls of 1,000 bytes would then take four times their room, so they are buffered as if on credit.

## What it costs

- An allocation that needs more room takes a call to the control partition's leader, two or more to each block server, and two commits. It asks again if another call in its partition takes the room first.
- While any file has a reservation, the leader reads those partitions' sums twice a second, and tells the servers of changes. Otherwise it reads every sum once a minute.
- With *n* like failure domains and two copies, (*n* − 1)/*n* of the free room can be reserved if *n* is 3 or more, and a reservation keeps *n*/(*n* − 1) of its size. With two domains both are exact. Each server keeps 4 MiB more.
- On full disks a mount stores reserved pieces one at a time.
- fsck decodes each inode once more, for the sum.

## What it does not do

[docs/data.md](../../docs/data.md#reservations) lists what it assumes. The one that an ordinary program can break is the page: a piece takes whole pages on a device or a real filesystem,
so records of 100 bytes with a sync after each spend a reservation forty times too fast, and other files' with it (`cases/blocks/small-synced-writes-fit-their-reservation`).
To leave compaction 2 MiB of the kept room, and to look for waste every 20 s, did not help: the case failed at the same record, since its 5 MiB of waste lay in an arena with 48 MB of other files, under the eighth that is worth compacting.
It was [cured later](../bugs/blocks/bug-small-synced-writes-used-up-kept-room.md), by packing whatever wastes pages as soon as kept room runs out.

## Tests

`internal/lab/sim/reservations_test.go` has restarts, a deposed leader, a dead writer, eight nodes at once, the trash, and storms of faults. Forty seeds of the storm passed, and CI runs two.
`TestKeptRoomHoldsTheReservationsWhereverEachPieceGoes` fills 2,000 random fleets in the worst order.
