# A read into a memory map was lost

## Found by

The author of the change that has readers bypass the kernel's pages, which would have made it common.

## How it showed

Four processes read tiles straight into their shared maps of one file, and synced. 49 of 200 tiles were missing.
Until then it took a source that had lately changed, or was open for writing.

## Cause

A direct read takes its caller's pages in hand before it asks the mount. Any open of the mapped file drops its pages,
and the kernel then fills pages that are no longer the file's.

## Fix

While any map on the mount could be stored to, a direct read looks up its buffer in `/proc`. If that lies in a shared map of this mount,
the mount stores the bytes there itself, and reads them back, before it answers. An opener that `/proc` does not show reads a still file through the pages, as before.

The loss remains for a direct read that the mount cannot see: through io_uring, of a changing file from outside its PID namespace, or from another filesystem.

## Test

`TestTheKernelKeepsNothingStale`. The case `read-into-a-mapping-survives`.

## Cost

One reading of `/proc` for each open of a still file, and three for each read while a file is both mapped and open for writing on the mount.
