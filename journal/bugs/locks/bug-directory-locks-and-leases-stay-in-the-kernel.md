# Directory locks and file leases stay in the kernel

## Found by

Independent tests of the mount.

## How it showed

Two nodes both held an exclusive `flock` on one directory, and both a write lease on one file.

## Cause

The kernel grants them by itself. In a trace of every request on Linux 7.3, `flock` of a file sent `SETLKW`. `flock` and `fcntl` locks of a directory sent nothing, and nor did `F_SETLEASE`.
This is from experiment: we have not read that kernel's source.

## Fix

None. These were tried.

| Attempt | Outcome |
|---|---|
| Open directories with `FOPEN_DIRECT_IO`, with `FOPEN_NONSEEKABLE` and `FOPEN_STREAM`, and with `FOPEN_CACHE_DIR` and `FOPEN_KEEP_CACHE` | The lock is granted with no request each time. |
| Keep a second descriptor open for reading, as the mount could for each open file | A write lease gets `EAGAIN`. A read lease is still granted, and is as untrue. The mount would also open every file twice, and a new file only after its creator could have the lease. |
| Keep one open for writing, which is what refuses a read lease | Running the file gives `ETXTBSY`. |

Three ways were not tried. The mount could itself hold a lock on every open directory, but then `flock DIR` would wait for ever. A security module or a BPF program could refuse these calls, and
`fs.leases-enable=0` refuses all leases. Those change the whole machine, and are for its operator.

## Test

`cases/locks/directory-lock-excludes` and `cases/locks/write-lease-excludes`, which are expected to fail.

## Cost

None.
