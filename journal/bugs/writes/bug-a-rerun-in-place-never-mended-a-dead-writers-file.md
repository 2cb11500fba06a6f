# A rerun in place never mended a dead writer's file

**Found by** a model, as the cost of [its own fix](bug-a-change-that-replaced-nothing-excused-a-loss.md).

**How it showed.** A node died while it was overwriting a file. A rerun overwrote all of it, with no truncation, and every rename over another file gave `EIO`.

**Cause.** The servers did not know how far the dead node's bytes went, so they took them to be anywhere.

**Fix.** A writer whose first write stops short of the file's end promises, in the commit that stores its intent, to stay within it. Its first write beyond that, an append or a map withdraws the promise, and waits for that (`ensureIntent` in `client/intent.go`).
A fence then leaves only those bytes `Missing`. A server of level 1 ignores or drops the bound, which means anywhere.

**Test.** `TestARerunInPlaceReplacesWhatADeadWriterKeptWithinTheFile`.

**Cost.** A plain create, write and close pay nothing. A writer that overwrites and then grows a file waits for one more commit between two syncs, and in an outage that write waits where it was buffered.
At first a write that ended exactly at the end made the promise too. `TestAChangeThatWasGivenUpOnAStalledLinkSparesARerunElsewhere` then failed, since its next write is longer. Such a writer now promises nothing.

**What is left.** There is no exact rule for a dead writer that had created, truncated or grown its file. Take two runs in which a node creates a file and dies with nothing published, and another then writes 512 bytes from offset 0.
In one the first node held 512 bytes at 0, and the second is its rerun. In the other it held the next 512, and the second is its neighbour. The servers receive the same requests, and the file is whole only in the first.
To tell them apart, each write that grows a file would have to wait for a commit. So both are refused, and such a rerun must truncate. So must one that rewrites only its own part of a shared file, or a copy must be moved.
