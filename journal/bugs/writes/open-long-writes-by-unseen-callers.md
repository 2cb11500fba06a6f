# Open: long writes whose call the mount cannot read

**Closed in format 6,** by [refusing such writes](../../decisions/root-mounts.md#synced-writes-whose-end-cannot-be-found), and mounts without root.

The kernel's side was read in the source of Linux 6.12. An independent check against excerpts of that source found the arguments that there is no cure sound.

## A killed call

`killed-writev-leaves-no-torn-record-without-ptrace`: 11 logs of 20 end with part of a record, as about half do on ext4.

**No cure.** `fuse_direct_io` sends one part at a time, of 256 buffers at most, with no count of what is left. `request_wait_answer` takes back a killed caller's request that the mount has not read. So these two tasks send the same requests:

1. One writes 512 buffers in a call, and is killed between the two parts.
2. One writes 256 buffers, tells another process that it has, and is killed as it begins its next call.

The first part must be dropped for one, and kept for the other. To drop it would lose a write that had returned.

We tried the kernel's pages, which join the buffers: see the commit "Attempt: send every unseen write-only descriptor through the pages", and its revert. That tore 10 logs of 20, and 7 of 20 that were written from one buffer, which had been safe.

**No refusal of the call.** A request does not say how many buffers it had. Any write of 256 bytes or more may be such a first part.

**No refusal of the mount.** A mount without root may trace none of its callers under Yama, which is Ubuntu's default, and the main job must run there.
Root's mount without `CAP_SYS_PTRACE` could be refused. That would end containers that the manual has allowed, and leave the bug as it is for the others.

## A synced call

`long-synced-write-is-whole-without-ptrace`, `long-synced-write-is-whole-io-uring` and `synced-fragments-are-whole-io-uring`. Another node sees part of a synced write of 3 MB, and a crash can leave it.
No `FSYNC` follows a direct write, so each part is published before it is answered, and the mount cannot fetch the rest from the caller's memory.

**No cure.** Two made the first case hold, and broke more. Each commit is followed by its revert.

| Commit | What broke |
|---|---|
| "Attempt: send every unseen write-only descriptor through the pages" | A kill tore plain writes, as above. |
| "Attempt: hold an unseen synced call's full parts until its last" | A full part may be the last. 1,044,481 bytes were confirmed as synced, and none survived the mount (`rwf-sync-is-durable` with `UNTRACED=1`). Also, if a later part fails, the kernel [reports the earlier ones as synced](bug-a-failed-synced-write-reported-its-first-parts.md). |

**No refusal.** 2a123afc gave `EOPNOTSUPP` for a full part, and had the first case accept that. An independent test found three regressions, so 815067c2 undoes both changes.

| Case | What the refusal did |
|---|---|
| `refused-synced-record-leaves-nothing` | With short headers the first part is not full. It was published, and the rest refused, so a record was torn for good with no fault. |
| `plain-write-works-after-remount-sync-without-ptrace` | After `remount,sync`, a plain `dd` failed. |
| `synced-megabytes-through-io-uring-are-written` | fio failed with blocks of 1 MiB. |

Nor did it cover appends, or calls of many buffers, whose first part looks like any synced write of 256 bytes or more.
