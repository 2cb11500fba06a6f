# An untraced `sendfile` was published in steps

**Found by** an independent test of the mount.

**How it showed.** On a mount that may not trace its callers, another process's `fsync` published 128 KiB of one `sendfile` of 32 MiB.

**Cause.** One `sendfile` of 128 KiB makes the very requests of two `write` calls of 64 KiB, and [lets go of the file's lock between them](bug-a-copy-was-published-in-steps.md).
So we had held that no rule will do: to refuse the second would fail an ordinary `write`, and to leave out the first would let `fsync` confirm what can be lost.

**Fix.** The requests are alike, but the notices to watchers are not: `vfs_write` and `do_sendfile` each raise one as they return. So the mount watches such a file with `fanotify`, by thread (`mount/returns.go`).
Steps with no notice between them are one call, which is then treated as a traced copy is.

**Test.** `whole-copy-without-ptrace`. `pipefuls-are-not-taken-for-a-copy-without-ptrace` has the calls that look like one.

**Cost.** One visit for each descriptor that an untraced caller writes 64 KiB through, and two readings of `/proc` for each such call. In one run on a busy machine, 4,000 such writes took 3.1 s, against 2.0 s.

**What is left.** Such a copy still goes in steps in these set-ups:

- On a mount with the option `sync`, or under `O_SYNC`. Each step must be published before it is answered, and the notice that it was the last comes later.
- While any process on the machine has set up Linux AIO. `io_submit` raises no notice, so its writes would be refused as the rest of a copy, and nothing shows whose it is (`whole-copy-beside-aio-without-ptrace`).
- Through an overlay, with `O_NOATIME` or `O_DIRECT`, or if its source gives a short first step or stalls for 10 s.

[The mount cannot be refused](open-long-writes-by-unseen-callers.md#a-killed-call) for these either.
