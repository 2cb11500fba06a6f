# Open: two nodes' long writes wait for each other's room

**Found by** a tester of the bound on a mount's memory, with `crossed-long-writes-do-not-stall`. It came with that bound (`74a71746`).

**How it shows.** Two nodes have the same 160 files mapped, and a thread for each file on each node writes 3 MiB. None of 640 calls ends. Without the bound all end in 4.8 s. Writes of 1 MB do it too, at the default `--memory`.

**Cause,** by reading. A write holds its room while it waits for the file's delegation. The other node's recall needs the inode's lock there, which belongs to a write that waits for room. All that room is held by writes that wait for the first node.

**Why the bound stays.** Without it a few hundred writers on one node have the mount killed, and its unsynced writes lost. That takes plainer use than this does.

**The fix to try.** Hold no room while waiting for a delegation, or let a write to a file under recall go first. A room for later parts alone is not enough. Reads hold their room in the same way.

**A doubt about the bound.** The tester changed the buffer of 190 waiting writes, and no file got the new bytes. So a pipe may hold a copy, against what `fusedev/pipe.go` says, and each waiting write then takes up to 1 MB of the kernel's memory. That was one run, and the memory was not measured.
