# A guard for stopped mounts

Two wrong answers had one cause. The kernel keeps pages and ACLs with no timeout, only a notice takes them away, and a stopped mount sends none.
`stopped-mount-sends-no-old-input` and `bound-directory-shows-a-first-acl` showed them. A killed mount had the same fault, for good, which nobody had listed (`killed-mount-maps-no-old-input`).

**The rule:** before the kernel gets anything that has no timeout, the mount lists its node and a time in memory that a second process shares. That process sends the notice when the time comes, or when the mount ends.

## Options

| Option | Outcome |
|---|---|
| Let the kernel keep nothing | Possible for ACLs, at a request for each step of each path. A map cannot do without pages. |
| Abort the connection, or kill the mount, at the lease's end | A mount that is paused for 30 s must rejoin. And an abort drops no page. |
| Send the mount `SIGCONT` | It would only hide one way of stopping, from the tests too. |
| One notice for each file | It sleeps at the first page that waits for the mount, and the pages beyond stay. Any fault or read-ahead during the stop locks such pages. |
| The guard reads the requests, fails read-ahead, answers write-backs and hands the rest to the mount | Not built. It would free most pages, but not those of requests that the mount had read. A request that has been read can no longer be withdrawn by a kill, and a rejoin counts on the order of reading. |
| **Cut the range of a slow notice in 16, down to single pages** | It needs no knowledge of what is locked. It costs a sleeping thread for each locked page, and about 1.1 for each in a run. |

A busy machine started 4,000 such threads a second. Our first guard began when the delegation lapsed, and killed the mount only once 8,192 notices had slept for half a second. With 12,000 dirty pages that came up to a second too late.
Our second began when half of the delegation's time was left, and killed after 2 s. That lost the stores of a mount that woke within its lease (`short-pause-spares-a-mount-with-many-stores`).
So the kill now waits until the lease has run out. After a kill every request fails, so the first notice runs to the end.

Our first mount had a timer for each file, at 100 ms once its delegation had lapsed. With 8,000 maps in an outage that is 80,000 a second. One word now says that the mount runs, and the files' times are renewed together.

After that kill the dropping races the fence. With `LEASE=10s DIRTY=60000`, `stopped-mount-maps-no-old-input` lost that race in one run of two. Capping a mount's dirty pages by its `max_bytes` in `/sys/class/bdi` would end both the kill and the race, from Linux 6.2. It was not tried.

A load that the mount had in hand when it was stopped is read again when it wakes. Otherwise a reader that came after the overwrite, and waited for that page, would get the old bytes.

## Cost

The guard has 1.2 MB of its own memory (1.4 MB with its share of the program). It sleeps until the earliest time in the table, and for good if that is empty. Listing a node is a store under a mutex, and a write to a pipe if its time is the earliest.

## What remains

The sources are Debian's Linux 6.1.197 and 6.12.124. The runs were on 7.3, whose source was not at hand, and on an emulated 6.1.

**A cached page is used with no request.** `fuse_file_vm_ops` has `filemap_fault` and `filemap_map_pages`, and neither calls the filesystem for a page that is cached and up to date. A page that is already mapped makes no fault at all.
Nothing compares a time: `fi->i_time` is read only where attributes are used. So a page stays until memory is short, or until something on that node calls for `invalidate_inode_pages2_range` or a truncation.
In `fs/fuse` those follow from a notice, from a reply, or from a system call of a local program. If neither process runs, there is no notice and no reply.

**So is a cached ACL.** `getxattr` reaches `get_acl` (6.1, through `posix_acl_xattr_get`) or `__get_acl` (6.12, through `vfs_get_acl`), with no check of permissions or attributes. Both return what `get_cached_acl` finds, and that includes "none".
Only `forget_all_cached_acls` and its like clear it. FUSE calls those at a notice, a look-up, a refresh of attributes and a local change. A path that needs no look-up causes none of them.

A third process would only move the question. A guard in another cgroup would outlast a freeze, but a service may not leave its own, and a container cannot.

**An aborted connection.** In 6.1 and 6.12 `fuse_dev_do_write` calls `fuse_notify` before it looks at `connected`, so the guard's notices work after `umount -f`. On 7.3 the same write gives `EINVAL`, as strace shows, and `fuse_abort_conn` drops no page.
Nothing tells the mount of an abort before it has happened: `fuse_umount_begin` makes no request first. `aborted-mount-maps-no-old-input` shows it.

**A dirty page.** The notice unmaps and locks it, and `fuse_launder_folio` then waits for the answer to its write-back. A fault waits for that lock: `next_uptodate_folio` skips a locked page, and `filemap_fault` locks it.
But `filemap_get_pages` takes a page that is up to date without its lock, so `filemap_splice_read` gives it. In 6.1 a splice first asks for the attributes that the notice has voided, and in 6.12.124 `fuse_splice_read` reads a direct file by request. 7.3 does neither.
The page has that node's own stores, which the fence loses (`stopped-mount-sends-no-lost-store`). An error does exist here: the guard could kill every stopped mount that has a dirty page. A paused node with one open SQLite database could then never rejoin, so this one is a choice.
