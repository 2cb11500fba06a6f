# An append's flag cannot be heeded where its call is not seen

## Found by

An independent test of the mount.

## How it showed

On a mount in its own PID namespace, `pwritev2` with `RWF_APPEND` overwrote another node's closed append. By reading, so does io_uring.

## Cause

On Linux 7.3 we traced that call, and a plain `pwritev2` at offset 0, each on an empty file that another node had since written. Both sent one request and no other, and the two differ only in their handles and lock owners: `WRITE [0 +6) LOCKOWNER WRONLY,LARGEFILE`.
The first must not overwrite, and the second must.

## Fix

None. We tried refusing an unseen write at the kernel's end of a file that the servers know to be longer. The append was refused, and so was the plain write.
That fails ordinary programs that share a file, costs a call for each write, and misses appends that are published a moment later. So it was not kept.

## Test

`cases/rwf-append-overwrites-nothing-own-pid-ns`, which is expected to fail.

## Cost

None.
