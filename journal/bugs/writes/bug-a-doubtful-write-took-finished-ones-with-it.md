# A doubtful write took finished ones with it

**Found by** reading, and then shown by testers, which are models.

**How it showed.** A program wrote a header and 64 blocks through liburing, saw each succeed, and returned from `main` without a close. The file was empty.
So was the output of `pv`, if any other task on the node was killed just before `pv` exited.

**Cause.** A call that might have been cut short failed the whole draft. And too many were in doubt: once one request was not found, the mount looked for no more, and any withdrawn request on the mount counted against a `splice`.

**Fix.**

- Only the torn call is dropped. Those before it are published, and then the draft fails (`client/write_torn.go`).
- After a short part whose request was not found, the mount looks for the next part's own. It also reads the entries of a ring that has no descriptor, where the kernel lets it.
- A call is kept, in an incomplete file, if its entry names too few buffers to have a second part, or if the program has taken a result since.
- A thread that is seen to end by its own `exit` has returned from its calls. The kernel's flag `PF_SIGNALED` tells.

To keep every call in doubt was rejected again, since `unfound-write-cut-by-an-exit-is-absent` would then see torn writes.

A stop of the mount also took a torn call for whole, if that had not been asked about before. Reading found it, and the test has it.

**Test.** `TestATornCallIsDroppedAlone`. Cases: `finished-liburing-writes-outlast-an-exit` and `spliced-output-outlasts-a-bystanders-kill`.

**What is left.** The last write of a program that exits without a close is dropped if its request cannot be found and it is not seen to have taken the result. That is so of a ring without a descriptor, on a kernel that lets no other process read a ring's memory. Debian's 6.1.0-61 kept such writes.
A torn write of hundreds of buffers whose request cannot be found may be kept in part, if its ring is busy with other requests. The file is incomplete in both cases.
