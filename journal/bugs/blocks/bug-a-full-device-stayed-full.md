# A full device stayed full

**Found by** an independent test of the servers.

**How it showed.** Raw devices filled with small files, and nine in ten were deleted. Nothing more could be written, and `scrub --repack` said that the servers were full.

**Cause.** Only compaction frees a chunk that is partly dead, and it needed room like any other writer. Nor did it touch an arena that was less than a third dead.

**Fix.** Mounts leave a reserve on each device, which compaction may use. Where room is short it empties an arena 4 MiB at a time, so that the first chunks make room for the rest, and on a nearly full server it starts at a ninth, even if the arena has been lent again.

**Test.** `reclaim`: `TestAFullDeviceIsCompacted`, `TestAnArenaOnACrampedServerIsCompactedThoughItIsLentAgain`. Case: `full-device-recovers`.

**Cost.** 64 MiB of each device, or a 32nd of a small one, and more compaction on nearly full servers. A device that an older release has filled has no reserve until 1 MiB comes free, or a server is added.
