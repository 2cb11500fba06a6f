# What a kill leaves behind

Six faults around killed writes, and one around locks. Three were known, and the others turned up while we traced those. The runs were on Linux 7.3 unless they say otherwise.

## A write inside a killed one

`killed-writes-offset-outlasts-a-pwrite` failed in about one run of four. The kernel locks an open file's offset only if that file has several holders. Once the killed job had gone, the survivor was the only one.
It was refused, tried again, and read the old offset without the lock. The mender then took its copy of the descriptor, moved the offset and forgot the lag, and the request that was on its way landed at the old place.
We found this by reading `fdget_pos`. A lag that has refused a write now refuses one more after it is mended. The case failed in 1 run of 8 before, and in 0 of 40 after.

## A write that is killed in its sync

We paused the servers to trace a false `EIO`, and found lines written over a whole record. A killed caller's wait ends after 250 ms, the call fails, and the kernel leaves the offset at its start. But the publication goes on.
That held for a plain direct `O_SYNC` write too. The lag is now noted whenever such a wait is given up. If the call is unseen, the file's writers fail instead. `write-killed-in-its-sync-leaves-the-offset-at-its-end` failed each time before.

An unseen `O_SYNC` write through the pages may or may not have gone by the offset. If its thread dies before its `FSYNC` is answered, the offset is left alone, and a write at the call's start gets `EIO`. No case forces that.

## A write whose length cannot be seen

We knew that a write by io_uring could be left in part through the pages. The new case showed that a direct one could too: 4,044,481 bytes after writes of 3,000,000.

| Option | Outcome |
|---|---|
| Refuse each unseen write that may have another part | Not built. On 6.1 that is every write through `O_RDWR` that ends on a page boundary. |
| Read the length from the ring | Not built. The entry may have been overwritten. |
| Drop the call whenever its thread is dying at its end | Not built. A program that writes and exits without `close` would lose a write that had succeeded. |
| **Drop it if its thread is dying and it may have lost a part** | 0 of 36 files wrong in each of 8 runs, and in 2 on an emulated 6.1. |

The kernel numbers a request before it withdraws it, so a killed part leaves a gap in the numbers (`fusedev/withdrawals.go`). The kernel can also stop without a request, if it must page in the caller's buffer.
So a part of just 1,044,481 bytes counts too, and so does a fatal signal after any part that may have had a successor.

That left a process that ends by its own `exit` or `execve` while its ring or another thread is in a write whose next buffer is not in memory.
`fuse_fill_write_pages` and `fuse_get_user_pages` then fail before a request is made. The mount gets the very requests of a program that wrote just those bytes and exited without `close`.
We first called that the kernel's doing. [A second reader](../fault-tests.md#the-fourth-reading) pointed out that this rules out only a cure by requests.
`write-cut-by-an-exit-is-absent` then forced it with `userfaultfd`: 12 of 12 such writes were left in part.

We first turned the rule round: a call whose thread was dying was dropped unless something proved it whole. For io_uring the proof was that the process had taken every result from its ring.
**That lost finished writes.** A pending timeout looks like an unfinished request, so an event loop that wrote its standard output and exited left an empty file (`finished-ring-writes-outlast-a-pending-timeout`).
We had known of that case and called it a false error, but nobody was left to get the error.

So a drop at a plain exit now needs a sign that the call was unfinished (`write_unseen.go`). While a part is in hand, the mount reads the requests in the caller's registers, its `iocb`s, or its ring's entries.
One that ends with the part keeps the call. One that goes further drops it, if the kernel could have ended the part there, and the calls before it are published first.

Now none of the 12 shows, and the 6 writes that finished before an exit without `close` are kept. Two more gaps turned up on the way, by reading.
A kill can shorten a direct part of any call, even a plain `write`, and the mount may read that part before the kernel withdraws it. It is now refused.
And a thread that calls `execve` takes over the first thread's number, so that thread's death does not show. Its short calls are dropped without that sign.

We did not build a look at the worker just after each reply, which would race with the program's exit.

### A write whose request cannot be found

That left a write whose ring's entry or vector had been used again. It was kept. `unfound-write-cut-by-an-exit-is-absent` links the write to a read of a pipe, covers its tracks in one of five ways, and lets it begin.
With a 32-bit `io_submit` as a sixth, all 24 writes that an exit or an `execve` cut short were published in part, and could be renamed into place.
Two of the ways showed that a request that *was* found proved nothing either: any entry with the right offset and length counted, for any file and with any bytes.

| Option | Outcome |
|---|---|
| Read `/dev/fuse` by `splice`, to count a part's runs of memory | We had called this the cure, and were wrong. `fuse_copy_page` copies a caller's pages into the pipe, so their bounds do not show. |
| Look at the worker just after each reply | Not built. It races with the exit of a program that has finished. |
| Drop every call that is not proved whole | Not built. A busy ring that takes all its results and exits without `close` would lose its last 2 s. So would a program whose writing thread ends before the `close`, since the ring's worker ends with it. |
| Keep every such call, and mark the file incomplete | Not built. It loses nothing, but a reader would see each torn write. |
| **Drop it unless it is proved whole. Where `/proc` hints that it is whole, keep it and mark the file** | 0 of 24 torn. Every write that was closed or synced is whole, and can be renamed. |

There are two proofs. The program outlived the call: its thread lived when the call was over, or the same program has since closed or synced the file. Or the bytes that came are all of a request to that file, so that the file is as a whole call would leave it.
A program is known by its `/proc/PID/mem`, which stays with the memory that it was opened for, and so shows an `execve`.

The two hints can each be wrong. A multishot request upsets the counts of a ring, and a thread that is in the middle of an exit looks like one that computes. So they choose only between a dropped write and an incomplete file.

**What it costs.** A program whose last request is not found, and that exits without `close`, leaves an incomplete file. If its ring still has a request pending, such as a timeout, it also loses what was unpublished, which it used to keep.
After one part without a request, the parts that follow on from it count as one call until the next publication. Each part whose request is found costs one more copy of its bytes, which we did not time.

`/proc` does not say which inode a ring's registered file is. We first counted such a request as proof if its offset, length and bytes agreed, and a like request to another registered file then let a torn file be renamed.
It is now a third hint. So a program that writes through a registered file, and ends at once without `close(2)` or a sync, keeps its bytes in an incomplete file. `IORING_OP_CLOSE` of such a file does not help, since it sends no `FLUSH`.

Each part from a ring costs a listing of the process's descriptors and a copy of the ring's entries. An unseen call of several parts waits for a publication, and a `writev` costs one look at its signals.

## Pages that no request announced

About one turn in 400 of `killed-records-through-the-pages-are-whole` read bytes that the file did not have. A trace of the requests showed that the kernel never asked for those pages.
Linux 6.1 and 6.12 mark the pages of a failed write as invalid. 7.3 keeps those beyond the file's end, and the notice that raises the size brings them into the file. `killed-write-that-is-never-sent-shows-no-bytes` shows it each time.

We first raised the size by a `stat` in place of the notice, and the pages stayed. Now each gap in the numbers recalls the files that are written through the pages, which from 6.6 are only those with `O_SYNC` in a process that has an io_uring.
A gap shows only with the next request. A `read` makes one first, and so does the killed process's exit. But a map makes none, and `killed-write-that-is-never-sent-shows-in-no-map` showed the bytes at the first try.
We first had the mount make a request of its own before it followed such a file's growth, and raise no size while the pages were in doubt.

**That was not enough.** A write that began after that request, and was withdrawn before the notice, still showed until the next request. With one killed writer after another, 46 of 83 files showed it (`writes-killed-as-a-file-grows-show-in-no-map`).
Our first attempt found none in 664, because its tasks died before they wrote.

Now such a file's size rises only while its lock is known to be held, so that no write can begin between the check and the notice (`vfs/unheard.go`).
It costs those files one more request at each rise. While writes are killed without a break the size does not rise, and a `stat` or a read gives `EIO` after 2 s.
So does a call, other than a seek through such a descriptor, that holds the file's lock when it first learns of the growth. An `O_WRONLY` descriptor, of a file that nobody reads there, pays nothing.

## The false `EIO`

It has two causes. With the mount and the block servers paused for 270 ms at a time, a killed caller's part gave up its wait, which fails the file's writers as the manual says. That stays.
The second was a recall that took the file's lock and ended the call in the client before the mount had written its copy of the rest. The new recalls made that fail 12 runs of 12. Whoever takes the lock now finishes the call first: 0 of 18 runs of 200 turns.

## A seek to where the kernel left the offset

`fuse_file_llseek` sends no request for `SEEK_SET` or `SEEK_CUR`, and `vfs_setpos` changes nothing if the offset is the same. So a process that has sought to that place looks just like one that has not, and one of the two is served wrongly.

| Option | Outcome |
|---|---|
| Move the offset as the killed process exits | What we had. The seek is undone in silence, and the next write lands elsewhere. |
| Never move it, and refuse writes there | Nothing is wrong, but `{ job; echo END; } >log` loses each later line. |
| Queue a seek on the offset's lock before the kill | Not built. The lock is not fair, so another seek can pass it. |
| **Move it only after a write there has been refused, and fail the first write after the move** | No byte lands in a wrong place without an error. A shell's log loses two lines, and goes on. |

Until a write has been refused, the offset is just where the kernel or the program put it. The second error is needed because a program may seek again before the move.
A read of cached pages cannot be refused, so a descriptor that can read gets the second option. `seek-into-a-killed-write-stays` now holds.
The move goes through the refused writer's own descriptor, so the search of every process and the work at `close` are gone.

## A lock that outlasted its `EBADF`

After a lock is granted, the kernel checks that the descriptor is still of the same open file. If not, it drops the locks without a request. The mount compared only the inode.
It now remembers which owners have closed a descriptor of each open file. Only such an owner's descriptor is examined, by a test of a lock through a copy, whose request names the open file. Any other lock is spared two looks in `/proc`.
