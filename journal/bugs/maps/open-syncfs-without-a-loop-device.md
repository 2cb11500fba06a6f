# Open: without a loop device, syncfs passes over stores to a map

**Closed in format 6,** since [every mount now needs root](../../decisions/root-mounts.md), and a writable one a loop device.

`cases/maps/synced-filesystem-keeps-stores-without-a-loop-device`. [Root's mounts with one are cured](bug-syncfs-passed-over-stores.md).

**No cure.** In Linux 6.12, `sync_filesystem` could wait in three places. `fuse_sync_fs` returns at once for the type `fuse`. That type has no block device. And no inode is dirty without the write-back cache, while pages' write-backs are only begun.

**No refusal of the call.** `syncfs` returns the last error of any write-back on the filesystem. So the commit "Attempt: fail syncfs by a write-back of the mount's own" had one fail whenever a page was loaded through `O_RDWR`. The case held, and the next commit reverts it:

- The kernel gives each error once, and does not tell the mount that it has. After one `syncfs`, a store and a second `syncfs`, that succeeded and the store was lost as before.
- An error cannot be taken back. A program that had called `msync`, as the manual says, was refused too.

**No refusal of the mount.** No mount without root has a loop device, and the main job must run on one.

**A later kernel may cure root's mounts.** An independent check against excerpts of the kernel's source found the argument sound without root. For root it named `FUSE_HAS_SYNCFS`, of protocol 7.47, by which a plain mount can ask for `syncfs`.
Our newest kernel, 7.3, speaks 7.46, and its `INIT` offers no flag above bit 42. Patches give the new one bit 43 or 44. So it could not be tested, and the mount does not ask for it.
