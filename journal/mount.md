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
