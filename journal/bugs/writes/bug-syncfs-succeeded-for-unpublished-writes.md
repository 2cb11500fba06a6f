# syncfs succeeded for writes that were not published

## Found by

An independent test of the mount.

## How it showed

A task wrote to a file that it kept open, and called `syncfs`, which returned 0 at once. The mount was killed, and none of the bytes survived.

## Cause

The kernel sends no request for `syncfs` or `sync` to a mount of type `fuse`. These ways to make it ask were tried, on Linux 7.3:

- A flag in the INIT reply. One has been proposed, `FUSE_HAS_SYNCFS`, but this kernel does not offer it.
- A dirty page, whose write-back the mount could hold up. `syncfs` returned in under a millisecond while the mount was frozen, so it does not wait for one.
- The type `fuseblk`. It gets the request, and its error reaches the caller. libfuse's history dates that to Linux 6.18.

## Fix

`fusedev/syncfs.go`. Root mounts `fuseblk`, on an empty loop device that goes away with the mount, and the request publishes every file.
The mount table shows the same source as before, so `mount -a` still works.

The end of a `fuseblk` filesystem waits for the mount's answer. A mount that was killed as the last process of a mount namespace, as in a
container, therefore waited for itself for ever, in 25 of 25 tries. It now holds a descriptor of the namespace, which makes the kernel close its files first: 0 of 25.

The bug remains on older kernels, for mounts that root does not make, and where there is no loop device. Such a mount logs a warning, and [since then syncs its writes](../blocks/bug-syncfs-succeeded-without-a-loop-device.md).
Once kernels offer the flag, it should replace all of this.

## Test

`internal/mount/syncfs_test.go`, and `TestASyncOfTheClientPublishesEveryFileAndReportsALossOnce`. The case `synced-filesystem-survives`.

## Cost

- The type in the mount table is `fuseblk.paddock`, and each mount takes a loop device. An older program does not know that type, so it does not clear such a mount that has died: `umount` it.
- `sync` on the machine waits for the mount: up to its patience if it holds writes that it cannot publish, and for as long as its process is frozen.
- So does the unmount that ends the filesystem, even a lazy one, while the process is frozen. `umount -f`, or killing the process, ends that wait.
