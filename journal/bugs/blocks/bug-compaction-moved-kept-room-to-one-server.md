# Compaction moved kept room to where it was of no use

**Found by** a tester.

**How it showed.** Three full servers kept room for a reservation. Compaction left two of them full and one empty, and the reserved bytes got `ENOSPC`.

**Cause.** Compaction could take kept room on any server, since it gives back more than it takes. But it gives that back on the source's servers.

**Fix.** A server lends kept room only to pack pieces that it holds itself. While it keeps any, it lends others no part of a device's reserve either, since that would come out of the kept room.
The compactor asks for a destination on the source's own servers when it may have to borrow, and then moves only what wastes room, even in a repack.
It first sees that every copy has room, or one server's refusal would leave orphans in the kept room of another. The same rule guards the room of a refill.

**Test.** `block`: `TestCompactionBorrowsKeptRoomOnlyWhereItGivesItBack`. `sim`: `TestCompactionLeavesKeptRoomWhereItWas`, which guards the compactor's side, but passed before the fix too. Case: `reserved-bytes-outlast-compaction`.

**Cost.** `scrub --repack` leaves well-packed pieces where they are on a nearly full server that keeps room.
