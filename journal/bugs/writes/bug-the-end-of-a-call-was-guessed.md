# The end of a call was guessed

## Found by

Independent tests of the mount.

## How it showed

Other nodes saw part of a `writev` that came through io_uring, from a 32-bit program or from a caller that `/proc` does not show, and part of a plain `write` that had waited 30 s for block servers.
The bytes of a stream of AIO or an idle `splice` were never published, and a hundred such files took all the mount's buffers and stopped every writer.

## Cause

Where the count of a thread's writes did not move, the mount went by the length of the last part, by silence, and by what the thread was asleep in. Each was wrong in both directions.

## Fix

The kernel holds a file's lock from a call's first part to its last. So a visitor takes that lock, by an `fchownat` that changes nothing, and its request ends the call (`mount/calls.go`).
A call that is counted is waited for however long it takes.

Two guesses are left: where a visitor cannot reach the file, and where a read of pages and an append wait for each other. [docs/posix.md](../../../docs/posix.md#each-call-is-wholly-visible-or-absent) has them.

## Test

`TestCallsThatAreNotCounted`. The cases `whole-writev-*`, `whole-write-after-an-outage`, `aio-stream-is-published`, `idle-splice-is-published`, `aio-to-many-files-ends` and `idle-splices-block-nobody`.

## Cost

On a mount in its own PID namespace, the `close` of a file of 30 KB took 5.7 ms on a busy machine, where it took 3.7. A stream of writes is no slower.
The first `setxattr` after a write waits a second there. Calls that are counted cost what they did.
