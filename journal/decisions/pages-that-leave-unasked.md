# Pages that leave the kernel unasked

A direct read pins its buffer and fills it later. If the buffer is a shared map whose pages are dropped in between, the bytes are lost, and `msync` succeeded.
`direct-read-into-a-map-survives-another-map` showed it for one cause: from Linux 6.6, each `mmap` of a direct descriptor drops every page and makes no request.

We crossed six ways to read with four ways to drop, and with no drop (`read-into-a-map-is-kept-or-fails-its-sync`). **16 of the 30 were lost in silence.**
The mount looked for blocking reads just before and after its own drops, and for nothing else. A truncation that lengthens the file drops pages too, on every kernel.

## Options

| Option | Outcome |
|---|---|
| Open every `O_RDWR` descriptor through the pages, as on 6.1 | Built in `695a439c`, removed in `39573160`. `writes-at-the-end-beside-a-map-spare-others` had 1,152 records refused, and `writes-beside-a-map-outlast-full-disks` lost 4,032 bytes that `write` had taken. A write through the pages changes them before it asks, so the mount cannot mend that. An earlier read-only descriptor still dropped pages. |
| Take every page that cannot be reclaimed for one that is being read into | It was on main for recalls. Pages that two processes map cannot be reclaimed either. `crossed-direct-reads-into-maps-do-not-stall` had 4 errors in 42 rounds, each after 10 s. A program that only held an `O_DIRECT` descriptor got `EIO`. Counting io_uring too would have failed any Node.js program that shares a map. |
| Keep the dropped pages in a pipe, and see whether they change | Not built. Nothing says when the last pin is gone, so a timer would choose between right and wrong. |
| Find pins by migrating the pages (`mbind`) | Not built. The mount would have to map the file, and a read can begin after the test. |
| Tell reclaimed pages from dropped ones by `cachestat`'s shadow entries | Not built. A new fault replaces the shadow before the mount can look. |
| **Look for reads at each write-back** | 15 of the 30 are kept and 15 fail their sync. The crossed reads made 213 rounds with no error. |

To pin a page for a read is a write fault, which makes it dirty, and no drop removes a dirty page without writing it back. So the mount does hear of every such drop,
or of a write-back before it, **while the read is still under way**. The page counts as pinned from then until a look shows no read. If it is gone before that, the next sync fails (`vfs/pinned.go`).

## What went wrong on the way

- We meant to read the process's maps at each write-back. But the caller of `mmap` holds their lock while it waits for that very write-back. So descriptors and threads come first, which take no such lock. Maps only acquit a suspect, and have 0.1 s to do so.
- The first form looked at every mapper of the mount, and at all their descriptors. With 8,000 maps in 40 programs, none had finished 40 s after an outage. It now starts from the file's own `O_RDWR` openers.
- Two reads were lost though nothing had dropped their pages, and we suspected the case. A trace showed the sync itself dropping them. After an asynchronous read from a disk, a worker of the kernel makes the pages dirty again, and that worker was waiting for a page of another file. The sync took 0.7 s for too long. It now waits 10 s for a pinned page, and then fails.
- An event loop's io_uring always has a poll outstanding, and counted as reading. LMDB with `MDB_WRITEMAP` then failed its commit whenever a second process opened the database, and a `pwrite` beside a map failed every `msync`. Both had worked at `0d7faa3`. A request on the ring's `PollList` holds no page, so those are now subtracted (`event-loop-fails-no-sync-of-a-map`). A pending timeout is listed nowhere, and still counts.

## What it costs

A plain create, write and close gain nothing. Each write-back of a map reads a few files in `/proc` for each process that may store to it. Eight workers that lock, store and sync took 10.4 s against 9.5 s, once, on a busy machine.
A program with a read under way, or one that cannot be told from that, can get `EIO` with no loss.

## Five ways that were missed

They were known from reading. `hidden-read-into-a-map-is-kept-or-fails-its-sync` forces five such reads. All five were lost in silence, and all now fail their sync.

| Way | Now |
|---|---|
| An `mmap` of the mapper's own descriptor, while a recall has pages reclaimed | A page that goes then counts as lost, unless one process with one thread has the file and waits for its reads. With no exception at all, `direct-read-into-a-map-survives-a-recall` got false errors. |
| A ring whose counts say that it is idle | Its read of a FUSE file keeps a thread waiting, whose stack shows that. |
| `io_submit` with its descriptor closed; a FUSE filesystem that bypasses its pages unasked | A process that has set up AIO always counts. So does a thread whose stack shows a direct read, or that runs beside a descriptor of another FUSE filesystem. Paddock's mounts know each other by a lock on `/dev/fuse`. |
| A search of many descriptors stood for a while | No search is kept. The links are read for rings, and the rest only if a ring or a running thread makes them matter. A full search each time failed `many-maps-outlast-a-short-outage`. No case forces this way. |
| A process that is no descendant of an opener, and has loaded no page | Each write-back searches the maps of every process. See below. |

### A descriptor that was sent

We first failed such a process's own first sync. That missed one which leaves the sync to its sender (`read-into-a-sent-map-is-kept-or-fails-the-senders-sync`).
The kernel makes no request for the sending, the `mmap`, the pin or the landing. The write-back is the only moment, and only the maps of every process show who has one.

| Option | Outcome |
|---|---|
| Search at a sync that follows a drop | Not built. The reader may have ended by then. |
| Skip the search while `/proc/vmstat` counts no pins | Not built. The counts lag by processor, and FUSE's reads are not counted on 6.1. |
| **Search at each write-back** | The case fails its sync. Unlike our first form, it reads only writable shared maps (`PROCMAP_QUERY`, from Linux 6.11), and write-backs that come together share it. |

A search takes 3 to 4 ms with 270 processes. A drop writes pages back one by one, so a stopping mount then lost stores (`sigterm-publishes-mapped-stores`). The mount's own drops now write them back together first.

## A read-only map beside an `O_RDWR` descriptor

A node that loaded a page while any `O_RDWR` descriptor was open told the servers of a storable map, so its death failed the others' `fsync`. To go by the descriptor of the load would be wrong:
a second map can store to that page with no request (`store-to-a-page-of-a-read-only-map-is-told-of`). But here the kernel's drop at each `mmap` helps. Only a map that exists at the load can store to its pages,
and `/proc/PID/map_files` shows the mode of each map's descriptor. Before Linux 6.6 a later `mmap` and a store make no request at all, so there the false error stays.

Our first form lost the report on the other side: a survivor that had not reported a map of its own no longer listened. The case caught that.

## Neighbours

| Suspected from reading | Attempt | End |
|---|---|---|
| A lost lock's inode lasted until its next look-up | A bystander opened it through `/proc/self/fd`, and the old holder's map showed the next holder's bytes. With `flock` the open was refused for another reason, which hid it at first. | The first open looks the file up. To do so at the rejoin broke `released-range-lock-bars-nobody`. |
| Nothing: a case broke | A `stat` of a descriptor fails once the kernel has given up its inode. So after one look-up, a job that had inherited the lost lock was not found, and overwrote the next holder's file. | The descriptor is identified by its handle. |
| A write clears pages and never asks | A transcript published the page. | A page that is loaded beside such a write is never published, and fails the next sync. A map can show its zeros until the recall. |
| A stale size beside a truncation | In a transcript the reply landed after 10 s. The kernel then had 5 bytes and the record 20, for good. We found no order in which a third thread's late reply does harm. | The `stat` fails after 10 s. |
| One of two `syncfs` calls misses an error | 6.1 told all six callers, since `mark_buffer_write_io_error` there sets the filesystem's error sequence. 6.12 does not. With the loop device forced on 7.3, five of six succeeded. | A write-back on the probe file is made to fail, which sets that sequence: none of six. To keep failing the loop device's page would not do, as its flag is one bit. |
| A killed long write through the pages | 3 of 3 were left in part on 7.3, and 1 of 3 on 6.1. | One of over 1,044,481 bytes is dropped, and fails the file's writers. To do so for short ones would fail a database's other users at many a kill, so those are [finished from a copy](calls-in-parts.md). |
| A long read by `io_submit` mixes two writes | 35 of 363 did. | It is read again, as `pread` is: 0 of 131. |
| So does one by io_uring | 36 of 195 did. | [It now ends with a short count](calls-in-parts.md), unless it has many buffers. |
| `sendfile` meets zeros | 11 million calls beside 586 local appends, with a real-time task on the readers' processor, met none. That kernel did not preempt its own code, so this shows little. | Not reproduced. On 6.1 `generic_file_splice_read` asks for the size, so the reader is waited for. Later `filemap_splice_read` asks nothing. |

SQLite's commits in WAL mode waited 36 to 94 s after a node's death. `sqlite-wal-goes-on-after-a-death` shows why. A torn map refuses locks until all from before the death are gone, and each open connection keeps one.
SQLite takes the `EIO` for a busy lock, and tries for 10 s before it says `SQLITE_PROTOCOL`. With an idle connection no commit succeeded in 40 s, and without one the first did after 4 s. That is still open.
