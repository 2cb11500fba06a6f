# Once its mount point had gone, a mount lost synced stores

**Found by** a tester, a model, for a container that had bound one directory. `umount -l` beneath a running task proved to do the same.

**How it showed.** Tasks got `SIGBUS` within their files, and 2 of 52 synced stores were lost. After `umount -l` it was 2 of 100.

**Cause.** The mount's visitors came to a file through the mount point or through the root. With neither left, the offer of a size was taken to have succeeded, and no write-back or lock was had.

**Fix.** A visitor starts from any directory of the filesystem that is mounted in any namespace, since a handle leads everywhere from there. If there is none, it follows the link in `/proc` of a descriptor or a map of the file.

**Not built.** A second, detached mount of the same device would always lead to the root. But making one takes the superblock's lock, which a `sync` holds while it waits for us, and keeping one would keep the filesystem from ever ending.

**What remains.** With no directory mounted, a file that only a hidden process, a socket or an io_uring holds cannot be reached, and the old fallbacks apply.

**Tests.** `TestAMountReachesItsFilesOnceItsMountPointHasGone`, and the case `bound-directory-keeps-stores-after-the-hosts-umount`.

**Cost.** None while the mount is in its place. Otherwise a visit may search `/proc`.
