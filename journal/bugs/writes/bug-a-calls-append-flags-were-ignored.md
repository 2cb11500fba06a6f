# A call's append flags were ignored

## Found by

A review, and independent tests of the mount.

## How it showed

`pwritev2` with `RWF_APPEND` overwrote 100 of 200 confirmed appends. With `RWF_NOAPPEND`, as in every `pwrite` of musl, bytes were appended.

## Cause

A request has only its descriptor's flags.

## Fix

The mount reads the call's flags in `/proc/PID/syscall`, for every write.

Where the call cannot be seen (io_uring, a mount in its own PID namespace) the bug remains: such an append
arrives exactly as a plain write at the end of the file does, and refusing those would refuse ordinary programs.

## Test

`TestTheKernelKeepsNothingStale`. The cases `rwf-append-overwrites-nothing` and `noappend-writes-in-place`.

## Cost

A reading of `/proc` for each write. On a saturated machine a write of 100 bytes took 30 to 48 µs, where it took 24 to 27.
