# One state for every read

Three kinds of read still mixed two writes, and two races could give zeros. Each was put down to something that the mount cannot see. In each it can see enough.

## A read through the page cache

From Linux 6.6 such a read began unheard, because the mount had turned automatic invalidation off. We had feared that setting: each new mtime drops every page, in the thread that gets the reply.
But Linux 6.1 has always run so. With it on everywhere, 121 of the 130 cases of maps held. The rest were listed already, needed an older kernel, or timed out on a busy machine and held later.
`one-read-of-pages-sees-one-state` went to 0 mixed reads of 490. It also makes the attributes' timeout a lease on the pages.

A recall waited only 2 s for a read. `overtaken-read-of-pages-sees-one-state` stalls one in a fault on its own buffer: it gave 507,904 old bytes and 393,216 new ones.

| Option | Outcome |
|---|---|
| Wait for ever | Two nodes may each read into a map of the other's file. |
| Fail the load that the read comes back for | A short count in the middle of a file, which many programs take for its end. Kept only where the memory cannot be found. |
| **Store the new bytes over the call's whole buffer** | The case gives 901,120 new bytes, on 7.3 and on 6.1. We had thought that this needs to know how much was copied. It does not: what the kernel copies later is the same. |

A direct write and a truncation of the same node now wait for such reads too. A write through the pages cannot: `fuse_perform_write` copies before it asks, and `filemap_read` takes no lock.

## A direct read by io_uring into many buffers

Any part of 256 bytes or more can have another behind it. So the mount sums every part, and after a change checks those that can be of the same call.

- To take every call for one of 1,024 buffers fails a program that rewrites a file in place through a ring. We hoped that its write would come from the reading thread, and so end the call. But the kernel hands writes to a worker.
- The read runs in `io_uring_enter`, and while that submits, no program may reuse an entry. So the ring's entries bound the number of buffers. With one buffer, only a part of 1,044,481 bytes is ever followed.
- A read in a worker, or on a ring whose memory cannot be read, counts as having 1,024. It gets `EINTR` if it follows on from overwritten bytes.

`one-long-read-sees-one-state-io-uring-vector` mixed 0 of 178, and `io-uring-reads-are-full-beside-other-changes` still holds. It costs one hash of each direct read, and a look only after a change.

## A read by io_uring through the page cache

It takes the pages that are there, and comes back for the rest from task work or a worker. An earlier attempt found nothing to tell those tries apart. The stack does: only the first is in `io_submit_sqes`.
After another node's change, later tries through that descriptor are refused. On 6.1, 0 of 267 reads of 1.2 MB mixed. With 4 MB the emulated guest ran out of time.

We first let them through again once the ring's submissions less its completions came to one. But a multishot request upsets that count, so it could choose a wrong answer.
The lasting error costs less than we feared: a first try has pages loaded, so a program that tries again gets on, and a read that ends at the end of the file needs no second try.

## Zeros

- **At the end of a growing file.** A splice takes the last page unasked. Before the size rises, the mount now finds every thread of the file's openers, of its known readers and of their descendants.
  It waits until each has slept or been sampled in its own code. That replaces 5 ms of processor time, which proved nothing. The race was never forced, so no case shows the cure.
  To look at every thread of the machine would also find a process that was sent the descriptor. That took 110 to 170 ms for each append, with 3,500 threads on a busy machine,
  and `calls-on-a-growing-mapped-log-are-prompt` went from 0.7 s to over 2. It is now done only if an opener has ended.
  `sendfile-of-a-sent-log-has-no-zeros` tries such a process: 319,710 calls beside 1,717 appends and a real-time task met no zeros. Its call makes no request at all, since `filemap_splice_read` takes the page and then reads the size.
- **In a map.** A page that a stalled write may still clear is no longer loaded. The kernel asks again for one that it only read ahead, and a fault gets `SIGBUS`.

## A store that races a write through the pages

If the page no longer shows the write's bytes, and has been written back with others, the order is unknown. The write wins, and the next sync fails.
A page that a notice shows the write to have locked is spared: the write found that empty, so nobody has seen its bytes.

On 6.1 that gave `EIO` for 5 of 1,216 writes in `plain-write-beside-a-dirty-page-survives`: a `close` wrote the page back, the write copied, and a look-up dropped it.
We then counted only write-backs that had changed the write's own bytes. But a store can put back the very bytes that the write replaced, and `store-that-undoes-a-write-survives` lost 1 of 220 in silence.
The two histories leave the same page and the same requests, so the cure is to have neither. While a file's pages can be stored to, no ordinary reply drops them:
the kernel is made to ignore those to look-ups and stats, and a check of permissions or a read is given the mtime that it has. The page then stays, and shows the store.
