# Another mount renamed a file that had lost writes

**Found by** reading the fix for full disks, which only the writer's own mount knew of.

**How it showed.** One node runs `echo new >tmp`, whose bytes are dropped, and another runs `mv tmp current`. Both exit with 0, and `current` is empty.

**Cause.** The loss was known only in the memory of one mount.

**Fix.** The mount marks that version of the file as soon as the writes are dropped (`client/marks.go`). The same transaction lists the file in each directory above it, and `rename` and `link` look there (`namespace/incomplete.go`).
A mark made at every create would also cover a writer that is fenced. It was rejected: each empty file would cost one more commit, and the logs of every dead node could not be rotated.

So a mount that is fenced marks nothing. One that cannot reach the metadata servers marks the file when they return, and a rename can come first. The close does not wait for the mark. A directory lists its last 256 such files.

**Test.** `client`: `TestNoOtherMountGivesAnIncompleteFileANewName`.

**Cost.** One byte in each inode, in a new last field, and one new call.
