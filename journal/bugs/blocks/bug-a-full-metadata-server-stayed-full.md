# A nearly full metadata server stayed full though files were deleted

**Found by** the cases of [the last fix](bug-half-the-deletes-never-reached-a-full-server.md).

**How it showed.** With 16 partitions, a server that came back filled its disk to the last byte in one run of three, and stood still. With one partition it once caught up, and gave no room back.

**Cause.** Every leader sent its missed entries at once, and only snapshots asked for room first. And Pebble leaves deletes in a level until that is large, which on a disk that refuses to grow is never.

**Fix.** With no room to spare, a server takes committed entries up to a 64th of what is free in each tenth of a second, and ignores the rest until they are sent again. It also compacts the tables whose deletes would free the most, one at a time.

**Test.** `store`: `TestANearlyFullServerTakesTheLogsThatItMissedALittleAtATime`. `disk`: `TestDeletesGiveRoomBackThoughNothingMoreIsWritten`. Case: `some-deletes-reach-a-full-server-of-many-partitions`.

**Cost.** A nearly full server catches up more slowly, and compacts more.
