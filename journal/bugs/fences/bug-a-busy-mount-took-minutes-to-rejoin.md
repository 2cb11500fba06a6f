# A busy mount took minutes to rejoin, and still let some old calls through

**Found by** the torture in CI (seed 42871541, at `db9921b`), and by reading the known issues.

**How it showed.** A mount that was to resume by itself gave `EROFS` for over 30 s after its last fault. That run's logs are gone, and its seed has not failed again. On three processors, the torture's rejoins spent 3 to 9 s in the drain, and under 1 s in all else.
With answers that take 300 ms, `paddock rejoin` failed outright. Yet the drain was also too short: renames that were queued behind 2,000 failing ones
replaced newer frames (`cases/fences/calls-behind-failing-ones-cross-no-fence`).

**Cause.** The mount could not tell an old system call from a new one, so it waited out hundreds of answers in turn. That takes as long as the servers are slow, and any number of them is a guess.
[An earlier fix](bug-a-slow-read-held-up-a-rejoin.md) took only reads out of those rounds.

**Fix.** Once the fence is recorded, the mount takes a census of the machine's threads in `/proc`, and notes the call that each is in (`mount/proc/census.go`).
A change is refused for as long as its thread is still in that call. So the mount waits only for the requests in hand and one more second: 2 to 3 s in that torture. Its log now says how long each step took.
It waits out all the rounds, as before, if a caller may be one that it cannot trace, or a worker of io_uring.

**Still open** for those callers, as on a mount in its own PID namespace (`cases/held-up-call-crosses-no-fence-own-pid-ns`). No fix is possible there. The kernel can hold a call up for any time
before its first request, and its requests are then the same as a new call's, byte for byte: they have no time, and no process number.

**Test.** `internal/mount`: `TestSlowLookUpsKeepNoMountFromRejoining` and `TestACallFromBeforeAFenceFailsHoweverLongItIsHeldUp`.

**Cost.** A rejoin reads `/proc` once for each thread of the machine, and keeps looking at those that stay in a call, ever more seldom.
A thread that gets almost no processor throughout a rejoin may have one new change refused.

**Later.** Callers with no process number are now refused, and one that may not be traced is taken to be in its old call if the kernel could still be holding it up (`Census.Suspect`).
To suspect every sleeper while any FUSE mount of the machine was busy failed a healthy rerun, so only mounts in the thread's own namespace count. Case: `held-up-call-crosses-no-fence-without-ptrace`.
