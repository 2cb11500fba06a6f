# A guard for stopped mounts

Two wrong answers had one cause. The kernel keeps pages and ACLs with no timeout, only a notice takes them away, and a stopped mount sends none.
`stopped-mount-sends-no-old-input` and `bound-directory-shows-a-first-acl` showed them. A killed mount had the same fault, for good, which nobody had listed (`killed-mount-maps-no-old-input`).

**The rule:** before the kernel gets anything that has no timeout, the mount lists its node and a time in memory that a second process shares. That process sends the notice when the time comes, or when the mount ends.

The next two sections tell of the first design, which killed a mount to free its dirty pages. [One pass, and no kill](#one-pass-and-no-kill) tells what replaced it.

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
So our third waited until the lease had run out. After a kill every request fails, so the first notice runs to the end.

Our first mount had a timer for each file, at 100 ms once its delegation had lapsed. With 8,000 maps in an outage that is 80,000 a second. One word now says that the mount runs, and the files' times are renewed together.

After that kill the dropping raced the fence. With `LEASE=10s DIRTY=60000`, `stopped-mount-maps-no-old-input` lost that race in one run of two. [Dirty pages](#dirty-pages) tells what became of that.

A load that the mount had in hand when it was stopped is read again when it wakes. Otherwise a reader that came after the overwrite, and waited for that page, would get the old bytes.

## Dirty pages

The notice unmaps and locks it, and `fuse_launder_folio` then waits for the answer to its write-back. A fault waits for that lock: `next_uptodate_folio` skips a locked page, and `filemap_fault` locks it.
But `filemap_get_pages` takes a page that is up to date without its lock, so `filemap_splice_read` gives it. In 6.1 a splice first asks for the attributes that the notice has voided, and in 6.12.124 `fuse_splice_read` reads a direct file by request. 7.3 does neither.
The page has that node's own stores, which the fence loses (`stopped-mount-sends-no-lost-store`). We first left that open, to spare the mount. It is not the kernel's alone, since any end of the write-back takes the page away.

| Option | Outcome |
|---|---|
| Hold up reads with fanotify's `FAN_ACCESS_PERM` | It works on 7.3, tried on tmpfs: a mark on the file is masked by an ignoring mark on the filesystem, and `FAN_MARK_FLUSH` lifts that with no path and so no request. But a descriptor that was opened before the filesystem's mark never waits, so that mark must always be there. And with it a running program could be opened for writing, with no `ETXTBSY`. |
| The guard answers the write-backs, and keeps the other requests for the mount | Not built. The mount would live. But it cannot answer a write-back that the mount has read, or one that a truncation holds back, so it needs the kill too. It is the next step if kills are seen. |
| Cap the dirty pages by `max_bytes` in `/sys/class/bdi` | Not tried. It needs Linux 6.2, does nothing for one page, and would write a busy map back without end. |
| **Kill a mount for which a notice still sleeps on a writable map** | An error where there was a wrong answer. A node that is paused for a lease with a dirty SQLite index no longer rejoins. The guard cannot tell a page that is loading from a dirty one, so that counts too. A synced map does not (`long-pause-spares-a-mount-whose-stores-are-synced`). |

The kill is asked for only from Linux 6.6, which the mount knows by its maps of direct files. Linux 6.5, and vendors' kernels with its splice code, were not looked into.

We had guessed that the dropping after a kill was quick. It was timed by `mincore`, one run each, on three cores that other work kept busy:

| The guard | About 12,000 dirty pages | About 21,000 |
|---|---|---|
| Went on cutting ranges after the kill | 8.6 and 9.5 s | 12.5 s |
| Cuts none after the kill | 1.0 and 0.5 s | 1.1 and 0.5 s |
| Does not cut the range of a writable map at all | 0.5 s, with 9 threads | 0.4 s |

The goroutine that fails the requests had queued behind thousands that each started a thread. The last row is the cheapest, but leaves maps to the kill alone, and that comes too late for a delegation that has already lapsed, or a very short lease.
So we first took the second row alone. Then `short-pause-spares-a-mount-with-many-stores` failed once on busy cores: the mount was woken a second before its kill, and did not show in time that it ran, probably because guards were starting threads.
**The guard now does both:** it leaves a range whole if the delegation is exclusive and the kill would come in time, and cuts none after a kill. Dirty pages then cost it one thread for each file.
Stores to 60,000 and to 200,000 pages left only 20,000 to 25,000 dirty, since the kernel limits a FUSE mount's share.

`many-maps-outlast-a-short-outage` then lost its mount once on starved cores. We did not see its log, but found two faults by reading: the mount showed that it ran only between passes over all its files, and a file that was overdue could have it killed after 0.4 s of silence.
It now shows that from a goroutine of its own, and is killed only after over 2 s of silence.
**That did not cure it.** On three busy cores the mount died in two more runs, and the log of one shows the guard's kill. It died in one run of the program from before this kill too, whose log was not kept.
A mount that recalls 8,000 maps at once probably leaves that goroutine waiting behind thousands of others. The case was not run on a quiet machine.

That goroutine still took locks that the write-backs want. So the mount now also stores a *beat*, from a goroutine that takes none, and the kill needs 2 s without either. A stopped mount is killed when it was before.

| On busy cores | Runs of that case |
|---|---|
| Without the beat, at `e4848075` and `14dee916` | The mount died in four of four. The one log that was kept shows it writing until the guard's kill. |
| The beat on `e4848075`'s guard | It held in two of two. |
| The beat as it is now | It failed in three of three, and never found the mount dead. In the one whose log was kept there was no kill, and the programs had not all synced in 40 s. In another a write got `ECONNABORTED`, so that mount probably was killed. |

So the beat helps, and is not shown to be the whole cure. Three more runs gave no verdict. The issue stays listed.

The kill now comes early enough for that work: a tenth of the lease, or 50 µs for each page that may be dirty (`stopped-mount-maps-no-lost-stores` and `stopped-mount-shows-nothing-of-a-large-map`). **That is a margin, and no proof,** as the half of a delegation's time is for clean pages.
It is 5 s at most with the default lease, which is about 1 GiB of dirty pages at the rate above. No machine here could hold that many. Its price is that a pause of 5 to 9 s can cost stores which used to outlast it.

## One pass, and no kill

Three faults had one root: the guard knew nothing of which pages were locked, and could do nothing but send notices and kill.
It killed a mount that was paused for 30 s with one dirty page. It took up to 8,192 threads. And a mount that ran dropped its own pages, by a full recall for each file, which was too slow for 60,000.

**The rule:** the guard drops a file's pages when its delegation's time is up, whatever the mount does. It knows the loads, and goes around them. If the mount is silent at the end of its lease, it answers the write-backs.

| Option | Outcome |
|---|---|
| A plain loop in the mount, before the recalls | Not built. It would be a second sweeper, and share its scheduler with the recalls. The guard's row got a second time instead, and `vfs/sweep.go` went. |
| `FUSE_NOTIFY_RESEND`, to take the mount's requests and hand them back | Not built. It needs Linux 6.9. As we know that code, it also makes a request that the mount has in hand withdrawable again, so the kernel could let go of an inode's lock that the mount counts on. |
| **Read through a copy of the mount's own descriptor** (`pidfd_getfd`) | Either process can then answer what the other has read, on any kernel. The guard appends what it reads to the table's file, and the mount serves that. The copy is in one thread's own table, so a notice that sleeps cannot keep it open. |
| The mount lists a request once its read has returned | A stop takes hold just there. So the kernel puts the first 80 bytes in the shared memory itself, by `readv`. |
| Look for direct reads into the page when the mount wakes | By then the reader may have closed its file, and the loss would be silent. |
| **Keep the bytes, and fail the next sync** | The error is nearly always false. It comes only where the kill did, so the guard answers no sooner than it must. |
| Delete the kill | The kernel holds back a file's write-backs during its truncation. The guard fails a truncation that it reads itself. One that the mount has in hand would go on after the kernel had given it up, so there the kill stays. |
| The guard answers for a mount that runs but is slow | An outage of 9 s would fail every sync. Such a mount looks for direct reads as usual, and then answers early by itself (`page_writebacks.go`). |

What we got wrong on the way:

- The first notices for dirty files could all fall asleep on loads, before the guard had read the queue. Half of those threads are now kept for the last call.
- The time for which the guard had got nowhere ran on while it had nothing to do. The first job after that killed the mount: `busy-maps-outlast-long-pauses` failed 5 runs of 13 on overloaded cores, of which we traced one, and none of 8 longer ones after the fix.
- The guard looked at the mount's write-backs only once. A mount whose reader ran, but not its beat, took the later ones from under it.
- A write through the page cache can lock its last page. On Linux 6.1, 64 of those used up the threads and had the mount killed, which a tester, a model, found. Such a page may also be unlocked, so it gets one notice of its own, from threads that are counted apart.
- A write-back that has been answered early is in neither the kernel nor the draft. `syncfs` and a mount's end did not wait for those, and lost them in silence, which a tester, a model, found (`syncfs-in-an-outage-keeps-many-stores`). Whatever takes a file's stores now waits for them.
- We guessed 0.1 µs for a page on each core, and that a large file's parts would be dropped side by side.

These were timed by `mincore`, once each, on three cores of a busy virtual machine:

| What was dropped | From the first page to the last |
|---|---|
| 20,000 files of one clean page | 0.1 s |
| One file of 1,500,000 clean pages, with every slow notice cut | 1.2 s |
| The same, with only those cut that sleep, as now | 1.8 s |
| 20,000 dirty pages of a stopped mount | Under 0.25 s |
| 20,000 dirty pages of a mount that runs, before it answered early | Not in 18 s: the write-backs waited for room |
| 8,000 dirty files of a mount that runs | 14 to 16 s, spent in the write-backs' looks in `/proc` |

A bound at the servers' margin would have allowed only 8 GiB of one file. So the guard begins early by what it needs beyond that, and the bound is six tenths of a lease. The costs are constants, so **this is still a margin, and no proof.**

**Still open.** The last row: the early start covers about 3,000 dirty files. To shed the rest would take as long, and make a program with 8,000 small maps fault without end. The looks must get cheaper, or serve more write-backs at once.
A mount that runs, and waits for the servers in a truncation, cannot drop that file's dirty pages. Maps wait for the first 50 or so, and the pages beyond those stay. A splice can read the dirty ones.
A mount that is stopped between taking a load off the list and answering it is killed if that file may be dirty. That is a few instructions.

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
