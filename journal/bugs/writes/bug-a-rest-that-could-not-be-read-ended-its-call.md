# A rest that could not be read was taken for the end of its call

**Found by** a tester, a model, on a render node.

**How it showed.** Another node saw part of one long `write`, in three ways: the OOM killer ended the task, another thread changed the buffer, or another thread waited in `mmap`. Under `O_DSYNC` the last two needed no kill.

**Cause.** The mount fetches the rest of a long call from its caller's memory. "No more bytes" meant the end, whatever the reason. And it fetched nothing unless the first part still equalled the buffer.

**Fix.**

- A reading now gives bytes, bad memory, or an error. Only bad memory in a caller that lives, or its limit on files, ends a call early.
- After an error a plain call goes on with the kernel's parts, and is dropped if its caller dies before the last. A synced one waits for the memory, and fails after `--patience`.
- The buffer is known to be the source if the call's descriptor is of this very file, or the stack is an overlay's. That also spares each long write one copy and one comparison of 1 MiB. A request by `io_submit` or a 32-bit call is known in the same way.
- A `writev` whose vector cannot be read is treated as an unseen call.

To have plain calls wait too was rejected, since the `mmap` may be of the very file, and be waiting for the write.

**Test.** `TestTheRestOfADeadCallersWriteIsUnknown`. Cases, each also with `SYNCED=1`: `write-of-a-task-that-runs-out-of-memory-is-whole`, `write-of-a-buffer-that-is-changing-is-whole` and `write-beside-a-thread-that-waits-in-mmap-is-whole`.

**Cost.** A long synced write waits for as long as another thread's `mmap` does. `synced-write-beside-maps-of-its-file-ends` looks for a deadlock in that, and found none.
