# Calls across a fence: proof, or a refusal

## The problem

Once, at a load of 270, an `unlink` from before a fence removed a later frame. The failure was never reproduced, so its cause is not known. Reading found four ways in which the census could let an old call through.

1. A thread that had run for 5 ms counted as having left the kernel. Processor time includes interrupts and what a hypervisor takes, and a call may simply be long.
2. A listing of `/proc/PID/task` stops early when the thread that it has reached ends. It was read twice, which is no proof. The failing test ends 30 threads of one process just as the census is taken, so this fits it best.
3. Any error in reading `/proc/PID/syscall`, such as `EMFILE`, counted as the end of the thread.
4. Workers of io_uring and of the kernel were left to a drain, which counted rounds of answers and rested on four assumptions.

## The decision

**A thread that was born before the census is in its old call until something proves that it has left.** `proc/census.go` lists the proofs. A thread that the listing missed is known by its time of birth.

A thread that only computes needs a proof too, or each render would get one `EROFS`.

| Option | Result |
|---|---|
| Processor time | No proof. |
| `utime` in `/proc/PID/stat` | It is scaled to the total, so it grows in the kernel too. |
| The stack of a preempted thread | Tried before. It says nothing of a thread that keeps its processor. |
| `PTRACE_INTERRUPT` | Not built. It interrupts calls, and fails beside a debugger. |
| **One sample of `perf_event_open` that excludes the kernel** | Chosen. It comes after 50 µs of the thread's own code. Where it is refused, the thread gets the error. |

The drain, and the watch on other FUSE mounts, are deleted: about 350 lines. A rejoin no longer waits for a busy mount to go quiet.

## What it costs

After a rejoin, the first change of each new thread reads its `stat`. A worker that is never seen idle has all its changes refused.
