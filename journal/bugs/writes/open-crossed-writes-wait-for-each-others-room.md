# Open: two nodes' long writes wait for each other's room

**Found by** a tester of the bound on a mount's memory, with `crossed-long-writes-do-not-stall`. It came with that bound (`74a71746`).

**How it shows.** Two nodes have the same 160 files mapped, and a thread for each file on each node writes 3 MiB. None of 640 calls ends. Without the bound all end in 4.8 s.

**Cause,** by reading. A write holds its room while it waits for the file's delegation. The other node's recall needs the inode's lock there, which belongs to a call whose next part waits for room. All that room is held by writes that wait for the first node.

**Why the bound stays.** Without it a few hundred writers on one node have the mount killed, and its unsynced writes lost. That takes plainer use than this does.

**The fix to try.** Hold no room while waiting for a delegation, by leaving the bytes in their pipe until then. Reads hold their room in the same way.
