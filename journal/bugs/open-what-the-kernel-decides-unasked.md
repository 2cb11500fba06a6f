# What the kernel decides without a request

**Found by** independent tests of names and locks. The commit "Try to forestall write leases and stale owners" built two remedies, and the next took them back.

| Case | Cure | Refusal of the call | Refusal of the set-up |
|---|---|---|---|
| `write-lease-excludes` | The mount never hears of a lease. | Built: the mount held each file open once more, so a write lease gave `EAGAIN`, and the case held. But an open took 2.9 and 3.2 ms against 0.26, with a thread for each open file, and `umount` straight after a `close` failed in 1 run of 2. Read leases were still granted, and a create has no inode to open before its reply. | To require `fs.leases-enable=0` would refuse every default host. |
| `directory-lock-excludes` | `fuse_dir_operations` has no lock operation, so the mount never hears of the lock. | Not built. A lock of its own on each open directory would have waiters hang, and not fail. A security module would have to be loaded into the host's kernel. | Every set-up has it. |
| `new-owner-can-chmod-the-top-directory` | Built: a `stat` by the mount after each recall. In 2 runs of 2, `.` then worked, and the top directory still gave `EPERM`. A recall comes before the change, and only to a mount that has a grant. A cure needs each `chown` to wait, after the change, for every mount that holds the inode, and servers do not know those. | The fault is itself a false refusal. | Every set-up has it. |
