# An election left full devices uncompacted until the daily scrub

**Found by** an independent test of the servers.

**How it showed.** Three files in four were deleted from full devices, and the leader was restarted. 150 s later no room was free.

**Cause.** The candidates for compaction were only in the memory of the leader that had sent the discards.

**Fix.** A leader that finds a server cramped lists its copies once, and considers those that waste room (`reclaim/cramped.go`).

**Test.** `reclaim`: `TestAFullDeviceIsCompactedThroughAnElection`. Case: `full-device-recovers-through-an-election`.

**Cost.** One more question to each block server every 20 s, and one listing for each term in which it is cramped.
