# Open: copies by unseen callers go in steps

`cases/whole-copy-own-pid-ns`. On a mount in its own PID namespace, another process's `fsync` publishes part of a `sendfile` or `copy_file_range`.

## Measured

We traced such a mount under Linux 7.3, while a process made one `sendfile` of 128 KiB, and then two `write` calls of 64 KiB to another file. Each gave these two requests, alike in every field but the file:

    WRITE [0 +65536)     LOCKOWNER WRONLY,LARGEFILE  pid 0
    WRITE [65536 +65536) LOCKOWNER WRONLY,LARGEFILE  pid 0

A copy also [lets go of the file's lock between steps](bug-a-copy-was-published-in-steps.md), as separate calls do.

## Why no rule will do

Let an `FSYNC` come between the two.

| The mount could | If they were two writes | If they were one copy |
|---|---|---|
| Publish the first, and take the second, as it does | right | torn |
| Publish the first, and refuse the second | an ordinary `write` fails, whenever anybody has synced | right: a short count |
| Leave the first out | `fsync` confirms a write that can be lost | right |

Nor can the `FSYNC` wait for more, since it holds the lock that the next step needs. Run the mount in the host's PID namespace.

## Long appends with `RWF_SYNC`

`cases/whole-rwf-sync-append-own-pid-ns`, found by an independent test of the core. An append of 1.3 MB comes in two requests, and other nodes' records land between them for good.
Each must be published before it is answered, since no `FSYNC` follows. A mount that can see its caller takes the rest from that one's memory, and this one cannot.
It could refuse every full request with that flag, but that would also fail long writes that no other node comes near. That was not built.
Nor was a refusal of the second request when another node's record has come between. The call would then return a true short count, but its caller's next write would leave the record as torn, and a separate append that follows one of exactly a full request would fail.
