# What the kernel decides without a request

**Found by** independent tests of names and locks. The commit "Try to forestall write leases and stale owners" built two remedies, and the next took them back.

| Case | Cure | Refusal of the call | Refusal of the set-up |
|---|---|---|---|
| `write-lease-excludes` | The mount never hears of a lease. | Built: the mount held each file open once more, so a write lease gave `EAGAIN`, and the case held. But an open took 2.9 and 3.2 ms against 0.26, with a thread for each open file, and `umount` straight after a `close` failed in 1 run of 2. Read leases were still granted, and a create has no inode to open before its reply. | To require `fs.leases-enable=0` would refuse every default host. |
| `directory-lock-excludes` | `fuse_dir_operations` has no lock operation, so the mount never hears of the lock. | Not built. A lock of its own on each open directory would have waiters hang, and not fail. A security module would have to be loaded into the host's kernel. | Every set-up has it. |
| `new-owner-can-chmod-an-open-file` | Built: a `stat` by the mount after each recall. In 2 runs of 2, `.` then worked, and the top directory still gave `EPERM`. A recall comes before the change, and only to a mount that has a grant. A cure needs each `chown` to wait, after the change, for every mount that holds the inode, and servers do not know those. For the top directory they [ask every mount](../permissions/bug-the-top-directorys-new-owner-could-not-chmod-it.md), which takes seconds: too long for each file of a `chown -R`. | The fault is itself a false refusal. | Every set-up has it. |
| `lost-lock-bars-a-map-after-a-rejoin` | `filemap_map_pages` maps a cached page with no request, whatever the open file's flags. New opens would need a second inode, with pages of its own. Not built. | To refuse the pages to everybody was tried, and killed new tasks. | To refuse the rejoin would keep a whole node read-only for one idle process. |
| `one-sendfile-sees-one-state` | A recall [waits for a `read`](../reads/bug-a-read-of-pages-mixed-two-writes.md), which begins with a request. `filemap_splice_read` makes none, and a `sendfile` lasts as long as its receiver likes, so a writer cannot wait for it. Not built. | A call that finds its pages is never heard of. To refuse all splices would fail `cp`. | Every set-up has it, and so has ext4. |

## What the kernel's source says

Read in Debian's sources of Linux 6.1.197 and 6.12.124.

- **Directory locks.** `fuse_dir_operations` has neither `flock` nor `lock`. In `fs/locks.c`, only those operations and `security_file_lock` let anybody else refuse a lock.
- **Leases.** No file of `fs/fuse` has a `setlease`. What is left to refuse one is `security_file_lock`, the host's `leases_enable`, and `check_conflicting_open`.
  That refuses a read lease only while the file is open for writing, so the mount would have to hold every open file so, and no program could be run. For write leases alone, the refusal above works, and to leave it out is a trade.
- **Owners.** `fuse_do_setattr` calls `setattr_prepare` before any request, and skips the owner's check only without `default_permissions`.

A second reader, a model, looked again for a cure of `new-owner-can-chmod-an-open-file`, and built none. The refusal comes before any request, and a path that looks up no name makes none either. Only a wait for every mount at each `chown` is exact.
