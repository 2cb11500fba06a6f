# An open failed beside a slow rename that followed a chmod

**Found by** a tester, in a record of calls during an outage of the metadata servers. `b081fdbd` has it too.

**How it showed.** A task changed a file's mode or times and then renamed it, and the rename waited for a dead writer's fence. Another process on that node opened the file, and got `EIO` after 10 s.

**Cause.** The answer to a `SETATTR` sets the kernel's size whenever its caller next runs, so an open waits for proof that it has. One proof was the inode's lock, which the rename held.
The other was `/proc`, where a thread that waits for the answer to its next request looks like one that still waits for the first.

**Fix.** The mount knows its own requests. A thread that waits for one that was read after the change began is done with that change.
Reads and writes do not count, since the kernel may send those long after their thread has gone on.

**Test.** `open-outlasts-a-slow-rename-after-a-chmod`, with `HOW=utime` too. It fails without the fix.

**Siblings.** The rule covers any lookup, stat, open, unlink, rename or change of an attribute, of any file, and a `stat` waits by the same function. `fsync`, `close` and locks already told the file of their thread.
A thread that waits 10 s in some other request, while yet another holds the file's lock, still causes the error.
