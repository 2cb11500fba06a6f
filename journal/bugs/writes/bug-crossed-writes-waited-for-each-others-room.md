# Two nodes' long writes waited for each other's room

**Found by** a tester of the bound on a mount's memory, with `crossed-long-writes-do-not-stall`. It came with that bound (`74a71746`), and no release had it.

**How it showed.** Two nodes had the same 160 files mapped, and a thread for each file on each node wrote 3 MiB. None of 640 calls ended. Writes of 1 MB did it too, at the default `--memory`.

**Cause.** A write holds its room while it waits for the file's delegation. The other node's recall needs the inode's lock there, which belonged to a write that waited for room. All that room was held by writes that waited for the first node.

**Fix.** A write that a recall waits for needs no room (`client/write_urged.go`). A recall waits for writes in two places, and urges the file's writes in both: for the inode's lock, and for the end of an open call once another node wants the file. All 640 calls end in 7.2 s.

The other way was to hold no room while waiting for a delegation. The bytes are in hand by then, so that would have left any number of them in memory. And a write also waits for other nodes through its publication, and through the buffers of other files.

**Test.** `TestARecallAndAShortWriteWaitForNoLongOnes` fills a mount's room with writes that wait for a paused node, and then recalls a file whose write waits for that room. A test that only raced 400 writers passed without the fix, and was dropped. No test in CI covers the wait for the end of a call.

**Cost.** Each file whose recall waits can take a megabyte beyond the bound.

**Siblings.** A direct read holds its room while it waits for a delegation too, but no lock of the inode, and no recall waits for one. The exception is a read into a map of the recalled file, which is waited for 10 s and then fails the next sync.
Loads and write-backs never waited. The case also holds with synced writes, and with long reads between the writes.

**The pipe holds a copy.** The same tester changed the buffer of 190 waiting writes, and no file got the new bytes. So each waiting write takes its length of the kernel's memory, against what `fusedev/pipe.go` said. The comment and the manual now say so.
