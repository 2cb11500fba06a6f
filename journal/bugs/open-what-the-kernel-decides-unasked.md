# What the kernel decides without a request

**Found by** independent tests of names and locks. None of these remedies has been built. What is said of leases was read in `check_conflicting_open`, in the kernel's `fs/locks.c`. The rest is argued.

| Case | Cure | Refusal of the call | Refusal of the set-up |
|---|---|---|---|
| `write-lease-excludes` | The mount never hears of a lease. | A write lease gives `EAGAIN` beside any other open, so a read-only one by the mount would do, made before each open returns. That is left to try. A read lease is refused only beside a writer, which would keep programs from running. | To require `fs.leases-enable=0` would refuse every default host. |
| `directory-lock-excludes` | The mount never hears of the lock. | A lock of its own on each open directory would have waiters hang, and not fail. A security module would have to be loaded into the host's kernel. | Every set-up has it. |
| `new-owner-can-chmod-the-top-directory` | Each `chown` would wait until every mount that holds the inode has made a `stat`. Servers do not know those, and a recall comes before the change. That is left to try. | The fault is itself a false refusal. | Every set-up has it. |
