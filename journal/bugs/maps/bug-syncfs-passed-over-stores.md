# syncfs passed over stores to a map

**Found by** an independent review of the cases that were called impossible.

**How it showed.** Before Linux 6.18, `syncfs` succeeded with stores to a map unpublished, and `umount` did not wait.

**Cause.** Those kernels make no request for it, and the mount was of a type whose end they do not announce.

**Fix.** Root mounts the type `fuseblk` on every kernel. `syncfs` ends by writing that type's block device, and waits. So before 6.18 the loop device is backed by a
second FUSE connection, one of its pages is kept dirty, and its write is answered once all is published (`fusedev/tripwire.go`). A mount without root or a loop device is as before.

The first attempt hung. With blocks of 512 bytes, one page came as eight writes, each of which made another dirty. It also opened the device for each page, which `sync` lets nobody do while it waits.

**Test.** Under Linux 6.1, `synced-filesystem-keeps-stores` and `killed-mount-frees-a-sync`.

**Cost.** On those kernels the mount holds a loop device, and `sync` waits for it. No signal ends that wait: the patience does, or the mount's death.
A failure is always `EIO`, and the kernel logs it as the loop device's. Stores are also published about twice a minute, when the kernel writes the page by itself.
