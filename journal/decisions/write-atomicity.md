# Finding the end of a `write`

**Choice:** read the kernel's count of the calling thread's finished writes, `syscw` in `/proc/TID/io`, while a part is in hand.
Where that does not count the call, [take the inode's lock](../bugs/writes/bug-the-end-of-a-call-was-guessed.md).

## The problem

A lost mount's `write` must be wholly visible or absent. One publication is one transaction, so it is enough never to
publish in the middle of a call. But the kernel hands a long call over as several `WRITE` requests, and nothing marks the last.

Publishing only at `fsync` and `close` does not settle it:

- A log that stays open must be followed from elsewhere within 5 s, so a timer has to publish.
- A file of a terabyte has more pieces than one transaction holds.
- `close` is not a boundary. Any duplicate of the descriptor sends `FLUSH`, and so does every child that runs `exec` while it is open.
  On Linux 7.3 that `FLUSH` arrives between the parts of another thread's call.

## What is certain

The kernel holds the inode's lock for a whole call, so the parts of two calls never interleave ([copies are the exception](../bugs/writes/bug-a-copy-was-published-in-steps.md)). `FSYNC`, `SETATTR` and `FALLOCATE` take that
lock too, and so come between calls. A thread that sends any other request is not in a write. A direct write is cut only when a request is full: at
`max_write` bytes, or at 256 runs of memory, each within a page. A part under 256 bytes is therefore the last.

## Options

| | `write` | `writev` | Cost for each part |
|---|---|---|---|
| Take a pause for the end | wrong if the writer or the mount stalls | the same | none |
| An odd `max_write`, 255 × 4096 + 1, which fits 256 pages at any alignment: a shorter part is the last | exact, unless the length is a multiple | wrong | none |
| Read the call's length from `/proc/TID/syscall` | exact | needs the caller's memory too | must wait until the caller sleeps; needs the right to trace it |
| Read `syscw` from `/proc/TID/io` | exact | exact | one `pread` of a file that is kept open |
| Take the inode's lock from the mount itself | exact | exact | a mount that is killed while it waits for itself never exits |

We built the second and the fourth, and later the fifth, on a thread that has no share in the FUSE device and so cannot keep the mount from exiting.

The kernel raises `syscw` as a call returns. So parts that saw the same count are of one call, and whoever wants to publish reads it
again: if it has moved, or the thread is gone, the call is over. Most files never need the second reading, because the thread that wrote is the one that closes.

The odd `max_write` stays, as the last resort of a mount that cannot reach its own files.
It costs a 1 MiB write one more request, of 4,095 bytes.

A `pwritev2` with `RWF_DSYNC` must be published before the count moves, so for that call alone the mount reads the caller's buffers itself, and publishes them all at the first part.
Without `/proc`, FUSE leaves no way: a part of 256 fragments looks like a whole call of that length, and only a `max_write` of 256 bytes would tell them apart.

## The test, and what it does without the count

`TestAWriteIsWhollyVisibleOrAbsent` closes duplicates of a descriptor while a thread writes, and watches the size from another mount.

| How the end is told | Shapes of call that were seen torn, of 8 |
|---|---|
| Every part is taken for a whole call | 7 |
| By length alone | 2: a `writev` of 1,000 fragments of 3 bytes showed 4,536 bytes, and one of a header and a body 1,043,676 |
| By the count | 0 |

## A write over more extents than a transaction can drop

A transaction changes 8 MiB at most, which allows 16,384 extents to be overwritten. A longer publication used to go in steps, and a fence could leave it at any of them.

| | |
|---|---|
| Fail the call | Right, but a file that was written at random could never be written over |
| Record the publication, and let whoever comes next finish it | Every reader, the checker and compaction would have to know of half-applied files |
| **Refuse it whole. The mount publishes the old bytes again in fewer extents, and retries** | The steps change no byte, so they may stop anywhere. Those bytes are read and written once more. |

Each step holds only if the file is still at the version that was read, so it cannot undo another mount's write (`client/fragments.go`).

## Wrong guesses

- We expected the length to be enough, and vectored writes to be exotic. A short header before a long body is enough to be cut early.
- We expected `O_SYNC` to be easy with direct I/O. But the mount must publish before it answers the last part, when the count has not yet moved.
  Such files go through the page cache instead, where the kernel follows each call with `FSYNC`.
- We took it that a call whose last part has been answered will return by itself. A direct write first drops the cached pages that it covers,
  and waits if a `READ` has one locked. That `READ` may be waiting for an append to be published. See `heldUpByRead`.

What remains impossible is listed in [docs/posix.md](../../docs/posix.md#each-call-is-wholly-visible-or-absent).
