# What the kernel decides

Five cases were put down to the kernel, each with a one-line proof that it never asks the filesystem. This is a check of those proofs by somebody who did not write them.
The sources are Debian's Linux 6.1.197 and 6.12.124. The runs were on 7.3, whose source was not at hand, and on an emulated 6.1. Nothing here was checked against 5.14.

| Case | The proof | Outcome |
|---|---|---|
| `directory-lock-excludes` | Holds | The kernel's |
| `write-lease-excludes` | Holds | The kernel's |
| `getcwd-follows-another-nodes-move` | Holds | The kernel's |
| `offset-of-an-append-is-true` | Holds for a cure. It does not rule out an error. | No cure exists. Two errors do, and each breaks ordinary programs, so this one is a choice. |
| `one-sendfile-sees-one-state` | Wrong for both sources | Cured wherever the kernel asks. Where it splices cached pages, as 7.3 does, [a copy is now ended at its next load](../bugs/reads/bug-a-sendfile-went-on-after-its-pages-were-dropped.md). |

## A lock on a directory

`fuse_init_dir` gives every directory `fuse_dir_operations`, with no condition, and no reply can choose another table. In both versions that has neither `flock` nor `lock`.
The `flock` call uses the file's own operation only if there is one, and otherwise `locks_lock_file_wait`. `vfs_lock_file` falls back to `posix_lock_file` in the same way. Neither checks a permission or an attribute, so no other request is made on the way.

Only three things can make `flock` fail: a descriptor that is open for neither reading nor writing, `security_file_lock`, and another lock on that node.
The first means `O_PATH`, which the caller chooses. The second needs a security module for the whole machine.
For the third the mount would hold a lock on each open directory. That says "somebody has it" when nobody does, and `flock DIR` would wait for ever. The mount hears `OPENDIR`, but that is the same request as for a listing.

## A write lease

No file in `fs/fuse` sets `setlease`, so `vfs_setlease` ends in `generic_setlease`. Its checks are the owner as cached, the file's type, `security_file_lock`, the machine's `leases_enable`, and `check_conflicting_open`.
That last one compares the inode's counts of readers and writers with the caller's own descriptor. None makes a request.

The mount can reach those counts by opening every open file a second time. [That was built](../bugs/locks/open-what-the-kernel-decides-unasked.md): an open took ten times as long, and read leases were still granted.
It could also break a lease, since an open by one of its threads does that. But it would have to do so before another node's `open` returns, and no node is told of another's opens. Every open would wait for every node that has the file open.

## `getcwd`

The call takes the task's working directory, gives `ENOENT` if `d_unlinked` is true of it, and otherwise has `prepend_path` follow the parents in memory. It calls no dentry operation, not even the `d_dname` that `d_path` uses.

So the answer can change only if the mount has acted before the call. FUSE's notices can drop a name (`fuse_reverse_inval_entry`), which would turn the old path into a false `ENOENT`. A look-up by the mount's own thread can move it.
Either must be done on every node that works in or beneath the directory before the rename returns, and `chdir` does not tell the servers who those are. The path that is given was true when the directory was last used on that node.

## The offset after an append

`generic_write_checks` sets an append's position to the size that the kernel holds. Before that point nothing is asked: `fuse_direct_write_iter` only takes the inode's lock, and `fuse_cache_write_iter` refreshes the size only
with the write-back cache, under which the kernel ignores the filesystem's sizes. The reply to `WRITE` has only a count. `ksys_write` stores position plus count in the open file, and `fuse_file_llseek` answers `SEEK_CUR` from there.
`fuse_dev_do_write` refuses the error numbers that would restart the call.

To raise every other node's size before an append returns does not help two appends that begin together. To mend the offset afterwards, through a borrowed descriptor, races with the caller's `lseek`. So there is no cure.

But the filesystem is asked, twice, and could give an error.

| Error | Who would get it |
|---|---|
| Fail a `WRITE` whose offset is not the file's true end | Every shared log. Most programs, such as a shell's `>>`, do not try again, so lines would be lost that now arrive whole. Each append would also need the file's delegation. |
| Open `O_APPEND` files with `FOPEN_NONSEEKABLE`, so that `lseek` gives `ESPIPE` | Every program that asks a log for its length, as one that rotates logs does, even with no second node. The open cannot know whether one will come. |

Neither was built. The bytes are right, and the offset is too if all who append take a lock.

## One `sendfile`

`splice_direct_to_actor` reads a pipeful, hands it on, and repeats. The proof said that a step finds cached pages with no request. That depends on the kernel and on the descriptor.

| Kernel | Source | Each step |
|---|---|---|
| 6.1 | Through the pages | There is no `filemap_splice_read`. `generic_file_splice_read` calls `fuse_cache_read_iter`, which sends `GETATTR`, since the mount asks for automatic invalidation and lends no attributes of such a file. |
| 6.12.124 | Opened for direct I/O by the mount | `fuse_splice_read` chooses `copy_splice_read`, which sends `READ`. |
| 6.12.124, 7.3 | The program's own `O_DIRECT` | `do_splice_read` chooses the same. |
| 6.12.124 | Through the pages | `filemap_splice_read` takes cached pages, and asks nothing. |
| 7.3 | Any without `O_DIRECT` | Nothing is asked: a second `sendfile` of a file took 0.2 ms while the mount's process was stopped. |

Where a step is heard there is a cure, which needs no error. If a later step's read fails, the kernel returns the count of the earlier ones, and a short count is a normal result of `sendfile`. So the mount fails the step that finds the file changed.
On 6.1 a recall also waits while a step takes its pages, but not while it waits for its receiver. A copy within one file is left alone, since it changes its own source.

With `O_DIRECT` on 7.3, 288 of 655 calls mixed two writes before, and 0 of 810 after (`one-direct-sendfile-sees-one-state`). `paused-sendfile-sees-one-state` forces the race, and also tries a plain descriptor on 6.1.
A program that loops gets the next state from its next call, as one that loops over `read` does. The first guess was that 7.3 asks as 6.12.124 does, and the plain case still failed there, in 53 to 65 of about 550 calls.

It costs a short direct read one more entry in a table, and no request or look in `/proc` unless the file has changed. Calls of 32-bit programs are not recognised, nor is a `splice` through the pages on 6.1.

## Two more that are not the kernel's

Neither has a proof, since in each the filesystem is asked and could give an error. Every error that we found then would have reached programs that worked. [Both have since been closed](one-state-for-every-read.md).

**A `read` through the pages, from Linux 6.6** (`one-read-of-pages-sees-one-state`). In 6.12, `fuse_cache_read_iter` refreshes the attributes only if the mount has asked for automatic invalidation, or the read goes beyond the size.
The mount does not ask for that there, so a read of cached pages begins unheard, and a recall cannot wait for it. On 6.1 it does ask, and each read begins with a `GETATTR`.

| Option | Why it was not taken |
|---|---|
| Ask for automatic invalidation on every kernel | It would be a cure. But the setting is for the whole mount, and turns off explicit invalidation: each new mtime or size would drop all pages of any mapped file, in the thread that gets the reply. Not tried. |
| Open a descriptor that can read for direct I/O, always | It would be a true error, but for the writes: `O_SYNC` through io_uring or from a 32-bit program would get `EOPNOTSUPP` from 256 bytes. `synced-megabytes-through-io-uring-are-written` is such a program. |
| The same, unless it has `O_DIRECT` | `fcntl` can clear that flag, so the class would stay open, and buffered writers would still break. |
| After a drop, find the readers that sleep at a missing page, and fill their memory again | Nothing shows how much each has copied, and reads by io_uring show no memory at all. |

**A read by io_uring into many buffers** (`one-long-read-sees-one-state-io-uring-vector`). `fuse_direct_io` cuts a part wherever it has filled 256 slots, each with a run of one page at most. So any part of 256 bytes or more can have another behind it,
and a `READ` has no field that tells that one from a new call. To fail each part that follows overwritten bytes would fail every program that rewrites a file in place through a ring.
