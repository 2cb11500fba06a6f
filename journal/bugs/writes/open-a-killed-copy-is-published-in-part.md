# A killed copy is published in part

**Found by** a tester's record of calls. The tester is a model.

**How it shows.** A task is killed in one `sendfile` or `copy_file_range`, and other nodes see its first steps, in 12 calls of 12. Case: `killed-copy-is-whole`, which fails.

**Cause.** The kernel leaves a copy between two steps, and interrupts no request. The call seems to have returned.

**What was tried, and undone.** The mount worked out a copy's length from its count and its source's size, and dropped one that ended short of that as its program died. A tester showed that this was worse:

- A copy that had returned was dropped, with no error, if its source grew and its thread then ended. Cases: `copy-of-a-growing-file-outlasts-an-exit` and `finished-copy-of-a-growing-file-outlasts-a-kill`.
- The drop failed the file's other writers. A `timeout cat big` ended a job's log, and a process with a map of the file got `SIGBUS`. Case: `killed-copy-fails-no-bystander`.

The length that the kernel announces for a `copy_file_range` would not be enough. A copy also returns a short count after a handled signal or a change of its source, and its target cannot tell that from a kill.
