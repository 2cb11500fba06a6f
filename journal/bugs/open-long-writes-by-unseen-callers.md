# Open: long writes whose call the mount cannot read

The kernel's side was read in the source of Linux 6.12.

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

[A full first part is refused](bug-a-long-synced-write-was-published-in-parts.md), where that can be done. These are still published in parts:

| Call | Why it is not refused |
|---|---|
| A vectored one that fills a request with fewer than 1,044,481 bytes (`synced-fragments-are-whole-io-uring`) | It looks like any synced write of 256 bytes or more. |
| An untraced append with `RWF_SYNC` | It works today, with no other node's record inside it (`whole-rwf-sync-append-without-ptrace`). |
| An untraced `write` under `O_SYNC` beside another `O_RDWR` descriptor, or any on a mount with the option `sync` that bypasses the pages | Those are ordinary programs' plain calls. |
