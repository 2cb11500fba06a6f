# A synced write returned before it was published

## Found by

A review, which left it as a known edge, and an independent test of the client's rarer paths.

## How it showed

`pwritev2` with `RWF_SYNC` or `RWF_DSYNC` returned, the mount was killed, and none of the bytes survived. It took a call that the kernel had
shortened, at `RLIMIT_FSIZE` or at memory that could not be read, or one of exactly 1,044,481 bytes whose buffers the mount could not see.

## Cause

No FSYNC follows such a write, so the mount must publish at its last part. It took a part for the last only if it could account for the whole call.

## Fix

The other way round: a part is published before it is answered, unless another is seen to follow. For that the caller's next byte must
exist, be readable, and lie below its limit on a file's size.

That left an edge, [fixed later](bug-a-failed-synced-write-reported-its-first-parts.md): if a later part failed, the kernel reported the earlier ones as a short write.

## Test

`TestASyncedWriteIsPublishedWhereverTheKernelEndsIt`, in `internal/mount`. The cases `short-synced-write-is-durable` and `rwf-sync-is-durable-own-pid-ns`.

## Cost

Where the mount cannot see the caller's buffers, a long synced write is always published in parts, one transaction each.
