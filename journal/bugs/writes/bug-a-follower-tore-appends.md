# A follower of a log tore its appends, and read wrong bytes

## Found by

The checker of a recorded load, and an independent test of the mount.

## How it showed

With `tail -f` on the appender's node, other nodes' records landed inside a long append. The follower got its own node's record where the log has another, or an end within a record.

## Cause

A reader kept a page locked while it waited for the append to be published, and the append waited for that page. The mount broke the tie by taking the call for over,
and took a writer with a signal pending for such a one too. An append with `O_SYNC` went into the pages at the kernel's guess of the end.

## Fix

Reads lock no pages, and only a read of pages may break the tie, never while the writer waits for the mount.
An append with `O_SYNC` bypasses the pages too, if the mount can see its opener in `/proc` and so can find the ends of its calls.

## Test

`TestTheKernelKeepsNothingStale`, `TestAWriteIsWhollyVisibleOrAbsent`. The cases `whole-synced-append`, `whole-append-with-a-timer`, `follower-gets-the-logs-bytes` and `no-end-beside-a-local-append`.

## Cost

A synced append of over 1 MB through io_uring is now published in parts, as one with `RWF_DSYNC` is.
