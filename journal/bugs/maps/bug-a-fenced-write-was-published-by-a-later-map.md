# A fenced write was published by a later map

## Found by

An independent test of the fixes to the mount.

## How it showed

After a fence and a rejoin, an old task's write with `O_WRONLY|O_DSYNC` got `EIO`. A new task had that page mapped, and its `msync` published the refused bytes.

## Cause

The kernel copies such a write into the shared page before it asks the mount. Only `O_RDWR` descriptors were taken to be able to change pages.

## Fix

Every descriptor that writes through the pages counts (`WritesThroughPages` in `client/mappings.go`). While one from before a fence is open, no page of its file is accepted.

## Test

`TestASyncedWriteFromBeforeAFenceIsNotWrittenBackThroughALaterMapping`, and `cases/maps/old-synced-writer-stays-out-of-a-new-map`.

## Cost

On that mount, stores to a map of the file fail until the old descriptor is closed.
