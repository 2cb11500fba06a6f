# What a file costs in the kernel

**Choice:** go-fuse's raw interface, with no table of nodes; direct I/O for writers and the page cache for readers.

## Requests

A FUSE request costs two context switches even when no server is asked, so we counted them with `PADDOCK_LOG=debug-4`.
This is a file of 30,000 bytes on Linux 7.3, with nothing cached, and without the look-ups of its directories:

| Calls | FUSE requests | Round trips |
|---|---|---|
| `open(O_CREAT)` | `LOOKUP`, `CREATE` | 2 |
| `write` | `WRITE` | 0 |
| `close` | `FLUSH`, `RELEASE` | 1 to the block servers, 1 to publish |
| `rename` | `LOOKUP` twice, `RENAME` | 3 |
| `open`, two `read`s and `close` | `LOOKUP`, `OPEN`, `GETATTR`, `READ`, `GETATTR`, `RELEASE` | 2, and 1 to a block server |
| `unlink` | `LOOKUP`, `UNLINK`, `FORGET` | 2 |

What is missing from it was taken out on purpose. A reader's `close` sends no `FLUSH`. The servers clear setuid bits, so a write does not
ask for `security.capability`. The reply to an open carries the first extents. The `GETATTR` before each `read` names the handle,
which `fstat` does not, so it is answered from what the open learned, for 100 ms. Without that, each `read` would be a round trip.

## Interrupts

The kernel sends `INTERRUPT` for any signal, once, and Go programs signal themselves all the time. Answering `EINTR` breaks programs
that do not expect it of a disk, and is a lie once a change has been sent. Ignoring interrupts leaves a process unkillable while there
is no majority. So a request that has waited 250 ms and been interrupted looks in `/proc` at which signals are pending.

A process that is killed closes its files with the signal still pending. Its publication therefore runs apart from the request, and finishes
even though nobody waits for it.

## A create that a census could miss

A mount counts a file as open before it asks to open it, so no report of open files can miss it. A create has no number to count until
its reply comes, and by then another mount may have unlinked the file and a census have freed it. Holding the report until the reply
would let one leaderless partition expire every lease. Instead the report goes out, but does not answer the census while a create that began before it is outstanding.

## A cached page that its file outgrows

`filemap_read` takes a page in hand and then reads the file's size, under no lock. While the attributes are lent, the mount never hears of that read.
So once a padded page has been cached, nothing that a mount can see proves that it is safe to raise the size.

| | |
|---|---|
| Direct I/O for every reader | Exact for `read`. But each `read` of an input is a request, large inputs are fetched again by every task, and each `mmap` drops a library's pages. It is what `--no-cache` does. |
| A new node id when the file grows | Exact for new opens only, and two nodes have two locks, so the parts of two writes could interleave |
| Mend the page with `NOTIFY_STORE` | The kernel raises the size before it copies |
| **Drop the pages, wait, and then raise the size** | Assumes that a read gets its CPU within `cache.Slack` |

The notice that drops pages sleeps on a page that is being read. Linux 7.3 lets SIGKILL end that sleep, and the older source that we read does not. So no
such notice is sent. A thread without the device opens the file instead. Take `CLOSE_RANGE_UNSHARE` away, and `TestAMountThatIsKilledWhileItDropsPagesExits` fails.
