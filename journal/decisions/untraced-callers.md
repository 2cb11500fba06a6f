# Callers whose system calls cannot be read

**Choice:** let them be slow. They take the exclusive delegation where others need none, and where a whole call and a confirmed byte conflict, the byte wins.

## The problem

A mount without the right to trace, as one without root under Yama, cannot read its caller's call in `/proc`. No mount can read io_uring's. Seven cases failed for that.
Rollbacks and rejoins are told of elsewhere. These are the other five.

| Loss | Cure | Cost |
|---|---|---|
| `RWF_APPEND` overwrote a later append | A write at the kernel's end takes the delegation, even if nobody reads the file | One commit for each file, and a dead writer holds its open files until its fence |
| Other nodes' records landed inside an `RWF_SYNC` append | A recall waits for the inode's lock, which the call holds | The same |
| `syncfs` missed unread writes | The mount has the option `sync`, so the kernel follows each write through its pages with `FSYNC`. Copies are followed to their last step | A commit for each call |
| Part of a copy was seen | `COPY_FILE_RANGE` is answered with `EOPNOTSUPP`, so the kernel announces each. `sendfile` has no cure | One local request |
| A read into a map was lost | None | |

We timed none of these.

## Sending every untraced `O_RDWR` descriptor through the pages

`mmap` then drops nothing, and `read-into-a-mapping-survives-without-ptrace` lost 0 tiles of 200. But such a write clears pages before it asks, which damaged 5 to 10 of about 5,000 synced records beside a map.
So we failed the writes that may have done that. No record of 7,735 was damaged, but two of eleven cases of ordinary programs got `EIO`, and a third broke. All three are right with direct descriptors.

The commit "keep the writes of callers that cannot be traced" has that design, and "leave untraced read-write files direct" removes it. The refusal stays, for the few writers that still go through the pages.

## Not built

- Holding back full requests on a mount that cannot hear of `syncfs` would keep long `O_RDWR` writes whole. It would lose those whose length is a multiple of a request's.
- Syncing each step of a copy there would be exact, with a short count after 64 KiB. Too many programs ignore that count.
- A dirty inode would make `syncfs` wait for a request, but FUSE marks none dirty without its write-back cache.
- The write-back that precedes a drop could wait for reads that are under way. A read pins its pages before it asks, so some would be missed.

## Found on the way

- A recall that had no delegation to give back dropped pages without the inode's lock. A long write through the pages keeps its last page locked, and each waited for the other: `UNTRACED=1 cases/writes/whole-synced-append` hung.
- The refusals at a stale size hit ordinary programs: nodes that raced to rewrite one file, and 67 of 1,625 pairs of `fallocate` and `ftruncate`. So those changes keep the delegation for the calls that follow (`vfs/keeping.go`).
- Under load, 1 call of 600 met the lock of a closed file. We took it that the unlock's commit outlasted the grace of 100 ms, and did not reproduce that. A rival now queues a commit behind it.
