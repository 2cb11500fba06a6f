# `umount` returned before the last stores were published

**Found by** an independent test of the mount.

**How it showed.** A program stored to a memory map and exited. `umount` succeeded, and mounting again fenced the old process while it was still publishing the stores.

**Cause.** When a map is a file's last reference, no `close` waits for its stores, and nothing held up `umount`.

**Fix.** For a filesystem of type `fuseblk` the kernel waits for the answer to `DESTROY`. The mount now publishes everything first. The kernel waits for no other type, so there the old process must be left to end.

**Test.** `internal/mount`: `TestUnmountingWaitsUntilMappedStoresArePublished`. Case: `unmount-publishes-mapped-stores`.

**Cost.** With unpublished stores and no servers, `umount` takes up to the mount's patience.
