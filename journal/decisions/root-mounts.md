# Every mount needs root

## The problem

A FUSE request does not say which system call it serves, so the mount reads that in `/proc`. A mount without root's powers could not, and guessed.
Nine listed cases lost data or gave wrong answers only on such mounts. Even a read-only one let a user through a closed directory in 135 of 761 turns.

## Options

| Option | Outcome |
|---|---|
| Go on guessing better | That had been done for several rounds ([callers.md](callers.md)). Each guess closed one case and opened others. |
| Refuse only writable mounts | The closed directory above is a wrong answer on a read-only one. |
| Refuse them all, and name what is missing | Chosen. |

Users without root lose their mounts, and so do unprivileged containers. Containers that bind the host's mount lose nothing.

The first version checked in `mount.Run`, which comes after the join. A join fences the running mount of that name, so a refused mount had already done harm.
It also did not name `CAP_MKNOD` and `CAP_SYS_CHROOT`, which the loop device needs. `mount.CheckMachine` now runs first, and `up` and `torture` use it.
A read-only mount needs no loop device. One that has none could be remounted for writing, and would then have answered `syncfs` falsely. It now refuses that.

## Callers that root cannot see

| Caller | Before | Now |
|---|---|---|
| One that a security module hides | All the guesses for mounts without root | Its writes get `EACCES`, as do the reads that need its call. The log says why. |
| A truncation by io_uring or a 32-bit program, which looks like the kernel's own after a failed write | The mount pretended that the file had capabilities, to make the kernel announce it, and went by a timer of 1 s | The caller's kernel stack has `notify_change` only for a program's. Without a stack, a size that the kernel may have held is refused. This deleted 90 lines and a table. |
| A long write by io_uring or `io_submit`, when no visitor can get to the file | It was taken to have ended after 2 s of silence | It has ended once its thread sleeps outside FUSE, or is gone. |
| A copy by a kernel thread | Followed by its offsets, and ended by silence | Each step is a write. |
| A ring's write at an old end of the file, which may be an append, into a hole | Taken for no append | `ESTALE` once, as where there is no hole. Nodes that fill one new sparse file through io_uring can meet that. |

`whole-writev-io-uring-under-a-covered-mount` forces the third row. It tore a write within 12 calls before, and still did after that change. We suspected the look at the stack, but each look had been right.
A recall that could not take the file's lock published, and then declared every call over, though the next had begun. It now does that only under the lock, and two runs of 1,200 calls tore none.

A plain create, write or close makes no more calls than before. A write loses an operation on a shared table, and two readings of the clock.

## Writes beside a killed one

A call that was fetched whole is in the file whole, but the kernel's offset counts only the parts that were sent. A write at that offset gets `EINTR` while the mount moves it.
To shift the write instead would need no error. We did not build that: `lseek` makes no request, so a write that was meant for that very place would be misplaced.
The same blindness remains in one corner. A program that seeks to exactly the lagging offset, before the killed process has exited, has its offset moved too.

The first version kept the lag in the record of the current call, so any `pwrite` in between erased it (3 of 3 logs were wrong). It also forgot a lag that it had failed to mend.
The lag now has a record of its own. If no descriptor can be reached, the write gets `EIO` and not an endless `EINTR`.
We guessed that a live program which retries a failed synced write would be moved past it. A case showed that such a descriptor fails for good, so it proved nothing, and was dropped.

## Synced writes whose end cannot be found

They get `EOPNOTSUPP` before a byte is taken. The first version also refused `splice` into an `O_SYNC` file, which ordinary programs do, and which was never promised whole. That works again.
The stable writes of the kernel's NFS server would be refused. It was never tried.

A killed write through the kernel's pages stayed in part, as on ext4. [That was cured later](calls-in-parts.md).

**Still open:** since Linux 6.6 a `read` through such an `O_RDWR` descriptor can mix two writes (`one-read-of-pages-sees-one-state`: 104 of 482 reads, and 70 of 287 at `0d7faa3`).
We found it by porting that case to a ring. By reading, the kernel there asks nothing before it reads cached pages. To keep those descriptors off the pages would end it, but would refuse fio's synced writes through io_uring.

## Creates and NFS

No create empties a file, since only the kernel knows what a security module allows. That made the check for a running program in `checkTaken` dead, and it went.
A chmod over NFS is judged alike however new its file is, so `ChmodFolded` lost its exception for copies.

## The cases that went

These ran another case on a mount that is now refused. That other case stays.

`busy-mount-rejoins-without-ptrace`, `failed-task-of-a-fenced-node-blocks-no-rerun-without-ptrace`, `held-up-call-crosses-no-fence-without-ptrace`,
`close-frees-an-open-files-lock-without-ptrace`, `lost-lock-bars-a-background-job-without-ptrace`, `lost-lock-bars-sendfile-after-a-rejoin-without-ptrace`,
`lost-shell-lock-bars-writes-without-ptrace`, `msync-takes-a-store-beside-a-fault-without-handles`, `read-into-a-mapping-survives-without-ptrace`,
`writes-beside-a-map-outlast-full-disks-without-ptrace`, `unseen-mounts-follow-a-rename-without-ptrace`, `overtaken-stat-gives-no-group-without-handles`,
`squashed-root-is-told-no-without-ptrace`, `follower-gets-the-logs-bytes-without-ptrace`, `failed-write-truncates-nothing-after-other-calls-without-ptrace`,
`failed-write-truncates-nothing-beside-getcap-without-ptrace`, `killed-writev-leaves-no-torn-record-without-ptrace`, `long-synced-write-is-whole-without-ptrace`,
`rwf-append-overwrites-nothing-without-ptrace`, `synced-filesystem-keeps-long-calls-without-ptrace`, `truncation-after-an-allocation-gives-no-error-without-ptrace`,
`whole-copy-beside-aio-without-ptrace`, `whole-copy-file-range-without-ptrace`, `whole-copy-without-ptrace`, `whole-rwf-sync-append-without-ptrace`,
`whole-writev-without-ptrace`.

These tried only what such mounts did:

- `changed-mode-binds-without-handles` and `changed-mode-binds-out-of-the-mounts-reach`: the way to a directory without handles. `changed-mode-binds-a-busy-working-directory` stays.
- `synced-filesystem-survives-without-a-loop-device`, its `-without-ptrace`, and `synced-filesystem-keeps-stores-without-a-loop-device`: the option `sync` that stood in for `syncfs`.
- `close-is-prompt`: it compared such a mount with an ordinary one.
- `new-task-with-an-old-number-may-write-without-ptrace` and `idle-task-writes-after-a-rejoin-without-ptrace`: the marks on threads that could not be traced. The second's script is now `idle-task-writes-beside-a-hung-mount`.

These lost the suffix `-without-ptrace`, and run on an ordinary mount: `killed-short-synced-append-is-whole`, `killed-mount-exits-beside-a-log`, `idle-task-writes-beside-a-hung-mount`,
`synced-writes-at-the-end-beside-a-map-spare-others`, `plain-write-works-after-remount-sync`, `no-false-capabilities`, `failed-write-lengthens-nothing`, `pipefuls-are-not-taken-for-a-copy`,
`racing-rewrites-give-no-error` and `unsynced-rwf-append-overwrites-nothing`. The first of them had torn records because an untraced writer went through the pages.
A writer that has an io_uring still does (1 and 2 of 30 logs), until the cure above. Other cases that needed the pages now set up a ring to get them.
