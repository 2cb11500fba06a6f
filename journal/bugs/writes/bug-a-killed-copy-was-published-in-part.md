# A killed copy was published in part

**Found by** a tester's record of calls. The tester is a model.

**How it showed.** A task was killed in one `sendfile` or `copy_file_range`, and other nodes saw its first steps, in 12 calls of 12.

**Cause.** The kernel leaves a copy between two steps, and interrupts no request. The call seemed to have returned.

**Fix.** At a copy's first step, and at what should be its last, the mount works out its length from its count and its source's size. One that ends short of that as its program dies is dropped, as a killed write is.

**Test.** Case: `killed-copy-is-whole`.

**Cost.** Two looks in `/proc` for a copy of one step, and five for a longer one. A killed copy fails the file's other writers on its node.
